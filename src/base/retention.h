#pragma once

// How promise 4's 120 s are spent. Every time runs from the fault, which is when a route can have died.

#include "base/time.h"

namespace perch::retention {

inline constexpr std::chrono::seconds kPromise = 120s;

// For a message to get past what was queued before it, or for a peer's timer to be late.
inline constexpr std::chrono::seconds kDeliveryTime = 5s;

// Whoever holds a dead route must begin to withdraw it by then.
inline constexpr std::chrono::seconds kLastWithdrawal = kPromise - kDeliveryTime;

// What we ask a peer to keep our routes for: its hold time and restart time together.
inline constexpr std::chrono::seconds kWholeOffer = kLastWithdrawal - kDeliveryTime;

// The same, while the peer still holds a predecessor's routes. Our own loss would start its timers again.
inline constexpr std::chrono::seconds kShortOffer = 30s;

// So that loss must not find the peer with routes that are older than this.
inline constexpr std::chrono::seconds kEndOfRibAfter = kWholeOffer - kShortOffer;

// We wait no longer for others' tables, which leaves time to send what has come.
inline constexpr std::chrono::seconds kGiveUpAfter = kEndOfRibAfter - kDeliveryTime;

}  // namespace perch::retention
