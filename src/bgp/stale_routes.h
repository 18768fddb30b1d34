#pragma once

// Keeps a peer's routes while it has no session, and sees that they go in the end: as a helper (RFC 4724,
// 4.2; RFC 8538, 4; RFC 9494, 4.2), and after a restart of our own.

#include "bgp/channel.h"
#include "routing/table.h"

namespace perch::bgp {

// One peer's part of the table.
struct AdjRibIn {
  routing::Table& table;
  routing::PeerId peer;
};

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
  void keep(Time now, AdjRibIn routes, const Channel& channel, Time latest);
  void inherit(AdjRibIn routes, Time until);
  void flush_stale(AdjRibIn routes) { narrow(routes, {}); }
  void flush_stale(AdjRibIn routes, Family family);
  void keep_only(AdjRibIn routes, AfiSafiSet kinds);
  // Removes every route, stale or not.
  void flush_all(AdjRibIn routes);

  void on_established(Time now, AdjRibIn routes, const Channel& channel);
  void on_deadline(Time now, AdjRibIn routes);

  [[nodiscard]] Time deadline() const { return std::min(deadline_, limit_); }
  [[nodiscard]] Phase phase() const { return phase_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(deadline_, limit_, long_lived_s_, stale_, long_lived_, phase_);
    archive.require(phase_ <= Phase::inherited);
  }

 private:
  // Flushes what is stale in the families that are not `wanted`.
  void narrow(AdjRibIn routes, routing::ByFamily<bool> wanted);

  Time deadline_ = kNever;  // of the phase
  Time limit_ = kNever;     // however often the peer restarts
  uint32_t long_lived_s_ = 0;
  routing::ByFamily<bool> stale_;
  routing::ByFamily<bool> long_lived_;
  Phase phase_ = Phase::none;
};

}  // namespace perch::bgp
