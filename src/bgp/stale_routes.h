#pragma once

// Keeps a peer's routes while it has no session, and sees that they go in the end: as a helper (RFC 4724,
// 4.2; RFC 8538, 4; RFC 9494, 4.2), and after a restart of our own.

#include "base/retention.h"
#include "bgp/channel.h"
#include "routing/table.h"

namespace perch::bgp {

// One peer's routes, in a customer's table or a border's. routing::Table says what each call does.
class AdjRibIn {
 public:
  virtual ~AdjRibIn() = default;
  virtual void flush(Family family) const = 0;
  virtual void mark_stale(Family family) const = 0;
  virtual void flush_stale(Family family) const = 0;
  virtual void retain_stale(Family family) const = 0;
};

template <class Rib, class PeerId>
class AdjRibInOf final : public AdjRibIn {
 public:
  AdjRibInOf(Rib& rib, PeerId peer) : rib_(rib), peer_(peer) {}

  void flush(Family family) const override { rib_.flush(peer_, family); }
  void mark_stale(Family family) const override { rib_.mark_stale(peer_, family); }
  void flush_stale(Family family) const override { rib_.flush_stale(peer_, family); }
  void retain_stale(Family family) const override { rib_.retain_stale(peer_, family); }

 private:
  Rib& rib_;
  PeerId peer_;
};

// A reflector's routes are those of other sandboxes, which may have crashed when it did. So whatever times it
// offers, they go within the promise's 120 s, with time left to withdraw them.
inline constexpr Duration kLongestWithoutReflector = retention::kLastWithdrawal;

class StaleRoutes {
 public:
  enum class Phase : uint8_t {
    none,
    restarting,  // the peer has its restart time to come back
    long_lived,  // that is over, and its routes are a last resort
    refreshing,  // it is back, and End-of-RIB will tell which routes it still has
    inherited,   // we restarted, not the peer
  };

  // The session on `channel` has ended in a way that lets routes be kept, though not beyond `latest`.
  void keep(Time now, const AdjRibIn& routes, const Channel& channel, Time latest);
  void inherit(const AdjRibIn& routes, Time until);
  void flush_stale(const AdjRibIn& routes) { narrow(routes, {}); }
  void flush_stale(const AdjRibIn& routes, Family family);
  void keep_only(const AdjRibIn& routes, AfiSafiSet kinds);
  // Removes every route, stale or not.
  void flush_all(const AdjRibIn& routes);

  void on_established(Time now, const AdjRibIn& routes, const Channel& channel);
  void on_deadline(Time now, const AdjRibIn& routes);

  [[nodiscard]] Time deadline() const { return std::min(deadline_, limit_); }
  [[nodiscard]] Phase phase() const { return phase_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(deadline_, limit_, long_lived_s_, stale_, long_lived_, phase_);
    archive.require(phase_ <= Phase::inherited);
  }

 private:
  // Flushes what is stale in the families that are not `wanted`.
  void narrow(const AdjRibIn& routes, routing::ByFamily<bool> wanted);

  Time deadline_ = kNever;  // of the phase
  Time limit_ = kNever;     // however often the peer restarts
  uint32_t long_lived_s_ = 0;
  routing::ByFamily<bool> stale_;
  routing::ByFamily<bool> long_lived_;
  Phase phase_ = Phase::none;
};

}  // namespace perch::bgp
