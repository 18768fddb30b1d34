#pragma once

// The session between a site's two borders. It carries no routes, and neither needs it to serve.
//
// A sandbox has each route from both borders. So the stale routes that one keeps for a lost peer would
// outvote the withdrawals that the other still hears. The first therefore names that peer here, and flushes
// its routes if the other answers that it is *covered*: it has a living peer in its place.
// That one must have spoken since the loss. A reflector's silence dates its loss long before the question, so
// the question says how long ago that was, and its answer need not wait for another keepalive.
//
// The same goes for a lost client that the other still hears, or has seen leave. Clients are many, so such a
// question is answered at once or not at all, and is repeated.
//
// Each also names the other sites' borders whose routes it has first-hand, so that neither takes a
// reflector's copy of those.
//
// And one may lend the other its share of the recovery's budget, for a second at a time. Each says for
// as long as its restart lasts.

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

  static constexpr Duration kLoanTime = 1s;

  explicit Sibling(uint64_t seed) : random_{seed} {}

  void configure(Time now, const config::Router& own, bool is_running);

  // False if the segment belongs to no connection, and deserves a reset.
  bool on_segment(Time now, const tcp::Segment& segment);
  void poll(Time now, tcp::SegmentSink& out);
  void resume(Time now, Duration outage) { session_.resume(now, outage); }
  [[nodiscard]] const bgp::Session& session() const { return session_; }

  // All the peers that we have lost, and those of them that it has said are covered.
  void ask(Time now, Peers lost, absl::FunctionRef<Time(Ipv4Address)> gone_by);
  Peers take_covered() { return std::exchange(covered_, {}); }

  // `is_covered(peer, asked_at, gone_by)`: ours in that peer's place have been heard since it was gone.
  void answer(Time now, absl::FunctionRef<bool(Ipv4Address, Time, Time)> is_covered);

  void ask_about_client(Time now, Ipv4Address client);
  Peers take_asked_clients() { return std::exchange(asked_clients_, {}); }
  // Without `also_outside`, only its other clients get that client's routes from us.
  void cover_client(Time now, Ipv4Address client, bool also_outside);
  // Each with that flag.
  std::map<Ipv4Address, bool> take_covered_clients() { return std::exchange(covered_clients_, {}); }

  void name_joined(Time now, Peers joined);
  // Nothing until it has said.
  [[nodiscard]] const std::optional<Peers>& joined() const { return its_joined_; }
  bool take_joined_change() { return std::exchange(has_joined_changed_, false); }

  // Asks for more time when that is due. Returns whether we have its share now.
  bool borrow_share(Time now);
  bool take_wish_for_share() { return std::exchange(wants_share_, false); }
  void lend_share(Time now) { send(now, bgp::Notice::share_lent, {}, true); }

  void say_restarting(Time now, bool is_restarting);
  [[nodiscard]] bool is_restarting() const { return is_it_restarting_; }
  bool take_end_of_restart() { return std::exchange(has_restart_ended_, false); }

  // It has been up for so long that every peer which reaches both borders has had time to connect.
  [[nodiscard]] bool is_settled(Time now) const;
  // And it has missed no keepalive in that time. Its hold time can outlast a cut that ends all other
  // sessions.
  [[nodiscard]] bool is_steady(Time now) const;

  template <class Archive>
  void fields(Archive& archive) {
    archive(session_, lost_, covered_, questions_, random_);
    archive.advisory(own_joined_, its_joined_, named_joined_, share_asked_at_, share_ours_until_,
                     are_we_restarting_, is_it_restarting_, gone_by_, silent_until_);
  }

 private:
  class Listener;

  void send(Time now, bgp::Notice kind, Ipv4Address peer, bool is_announced);
  void send_joined(Time now);
  void forget_question(Ipv4Address peer);

  bgp::Session session_;
  Peers lost_;
  Peers covered_;
  std::map<Ipv4Address, Time> questions_;  // that we have yet to answer
  std::map<Ipv4Address, Time> gone_by_;    // of those whose peer was gone before they came
  Random random_;
  Peers own_joined_;
  std::optional<Peers> its_joined_;
  Peers named_joined_;  // of a list that has yet to end
  Time silent_until_{};
  Time share_asked_at_{};
  Time share_ours_until_{};
  bool are_we_restarting_ = false;
  bool is_it_restarting_ = false;

  // These are empty between inputs.
  Peers asked_clients_;
  std::map<Ipv4Address, bool> covered_clients_;
  bool has_joined_changed_ = false;
  bool wants_share_ = false;
  bool has_restart_ended_ = false;
};

}  // namespace perch::border
