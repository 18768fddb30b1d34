#pragma once

// The session between a site's two borders. It carries no routes, and neither needs it to serve.
//
// A sandbox has each route from both borders. So the stale routes that one keeps for a lost peer would
// outvote the withdrawals that the other still hears. The first therefore names that peer here, and flushes
// its routes if the other answers that it is *covered*: it has a living peer in its place.

#include <map>
#include <set>

#include <absl/functional/function_ref.h>

#include "bgp/membership.h"
#include "bgp/session.h"
#include "config/site.h"

namespace perch::border {

class Sibling {
 public:
  using Peers = std::set<Ipv4Address>;

  explicit Sibling(uint64_t seed) : random_{seed} {}

  void configure(Time now, const config::Router& own, bool is_running);

  // False if the segment belongs to no connection, and deserves a reset.
  bool on_segment(Time now, const tcp::Segment& segment);
  void poll(Time now, tcp::SegmentSink& out);
  void resume(Time now, Duration outage) { session_.resume(now, outage); }
  [[nodiscard]] const bgp::Session& session() const { return session_; }

  // All the peers that we have lost, and those of them that it has said are covered.
  void ask(Time now, Peers lost);
  Peers take_covered() { return std::exchange(covered_, {}); }

  // `is_covered(peer, since)`: ours in that peer's place have been heard since the question came.
  void answer(Time now, absl::FunctionRef<bool(Ipv4Address, Time)> is_covered);

  template <class Archive>
  void fields(Archive& archive) {
    archive(session_, lost_, covered_, questions_, random_);
  }

 private:
  class Listener;

  void send(Time now, bgp::Notice kind, Ipv4Address peer, bool is_announced);

  bgp::Session session_;
  Peers lost_;
  Peers covered_;
  std::map<Ipv4Address, Time> questions_;  // that we have yet to answer
  Random random_;
};

}  // namespace perch::border
