#pragma once

// All the peers of one sandbox, and the routes that they have.

#include "base/prefetch.h"
#include "lab/check/gate_watch.h"
#include "lab/speakers/far_routes.h"
#include "lab/speakers/mesh.h"
#include "lab/speakers/peer.h"

namespace perch::lab {

class Customer {
 public:
  Customer(ShardContext& context, const CustomerPlan& plan);

  // A frame from the sandbox's MAC has reached this peer's switch. Frames may be read in another order than
  // they `arrived` in.
  void learn(Time now, Time arrived, PeerIndex peer, Endpoint gate, bool announcement) {
    if (gate != common_gate_) [[unlikely]]
      learn_gate(arrived, peer, gate);
    if (announcement) gates_.on_announcement(now, gate);
    if (const GateWatch::Late late = gates_.on_frame(now, gate); late.frames != 0) [[unlikely]]
      note_late_frames(late);
  }

  // Whether learn() would do no more than note the time.
  [[nodiscard]] bool has_settled_on(Endpoint gate) const {
    return gate == common_gate_ && !gates_.is_contested(gate);
  }

  // The peer's link as it is now. As a rule that is known without a look at the peer, which is seldom in the
  // cache.
  [[nodiscard]] Link link_of(PeerIndex peer) const {
    if (common_gate_ == Endpoint{}) return peers_[peer]->link();
    Link link(*context_.switches[SwitchId{plan_.name.site, switch_of(peer)}.index()], plan_, peer);
    link.learn(common_gate_);
    return link;
  }

  // For a packet that is soon to be sent.
  void prefetch() const {
    prefetch_between(this, &gates_);
    prefetch_between(&routes_, &routes_ + 1);
  }

  // The flood list of its switches.
  [[nodiscard]] std::span<const Endpoint> io_nodes() const {
    return context_.underlay[plan_.name.site].io_nodes;
  }

  void count_reset(Time now, PeerIndex peer, std::string_view why);
  void on_session_lost(Time now, PeerIndex peer);
  void on_hold_expired() { ++hold_expiries_; }
  void on_unheard(Time at, PeerIndex peer);  // see SessionUser
  void on_survived(PeerIndex peer);
  // So the sandbox has given up a session that the peer has not.
  void on_caller_refused(Time now, PeerIndex peer);
  // So the sandbox has given up every session. Only the simulator can know that before the peers do.
  void on_restart(Time now);
  void on_peer_polled(Time now, PeerIndex peer);

  // Has the route's origin announce or withdraw it, and tells every peer's view to expect that. The
  // reflectors speak for origins outside the site.
  void change(Time now, RouteIndex route, RouteState state, bool timed);
  // Whether the origin is in a state to tell the sandbox.
  [[nodiscard]] bool may_speak(Time now, Origin origin) const;

  void set_present(Time now, bool present);
  void add_progress(Progress& progress) const;
  void finish(Time now);

  [[nodiscard]] const CustomerPlan& plan() const { return plan_; }
  [[nodiscard]] bool present() const { return present_; }
  [[nodiscard]] bool converged() const { return converged_peers_ == peers_.size(); }
  [[nodiscard]] bool in_service() const { return in_service_; }  // it has converged since it came
  // Whether the sandbox may have been without that peer's session, or still catching up with it.
  [[nodiscard]] bool lapsed(PeerIndex peer, Time at) const;
  [[nodiscard]] bool is_lapse_in_doubt(Time at) const;

  Mesh* mesh() { return mesh_.get(); }                   // null unless its VPN spans sites
  FarRoutes* far_routes() { return far_routes_.get(); }  // and their borders are joined
  Routes& routes() { return routes_; }
  ConfigWatch& config() { return config_; }
  Peer& peer(PeerIndex index) { return *peers_[index]; }
  [[nodiscard]] const std::vector<std::unique_ptr<Peer>>& peers() const { return peers_; }

 private:
  struct Lapse {
    PeerIndex peer = 0;
    Time from{};
    Time until = kNever;       // when the whole customer had converged again
    bool is_in_doubt = false;  // the session was unheard, and has neither ended nor survived yet
  };

  [[nodiscard]] bool in_outage() const { return !lapses_.empty() && lapses_.back().until == kNever; }
  void learn_gate(Time arrived, PeerIndex peer, Endpoint gate);
  void forget_old_lapses(Time now);
  void note_late_frames(const GateWatch::Late& late);

  ShardContext& context_;
  const CustomerPlan& plan_;
  Endpoint common_gate_;  // if all its peers have learned the same
  GateWatch gates_;
  Routes routes_;
  ConfigWatch config_;
  std::vector<std::unique_ptr<Peer>> peers_;
  std::unique_ptr<Mesh> mesh_;
  std::unique_ptr<FarRoutes> far_routes_;
  std::vector<Time> gate_learned_at_;  // by peer
  std::vector<bool> peer_converged_;   // as of each one's last turn
  size_t converged_peers_ = 0;
  bool present_;
  bool in_service_ = false;
  uint32_t sessions_lost_ = 0;
  uint32_t hold_expiries_ = 0;
  std::vector<Lapse> lapses_;  // the open ones last
};

}  // namespace perch::lab
