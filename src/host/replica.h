#pragma once

// One customer on one host, as its owner or as a follower. Which of the two is decided by its HostFsm, which
// calls take_over(), stop() and step_down(). Either way its Holding has the sandbox and the journal's tail.
//
//   owner:     frames -> sandbox -> journal -> Feed -> followers;  TCP segments -> Outbox -> gate
//              forwarding entries -> Publication -> gate and standby
//   follower:  Follower -> a copy first, if need be, and then the journal -> sandbox
//
// Both serve copies to other hosts.

#include "base/prefetch.h"
#include "host/brake.h"
#include "host/follower.h"
#include "host/head_answerer.h"
#include "host/hold.h"
#include "host/outbox.h"
#include "host/publishing/bfd_publisher.h"
#include "host/publishing/publication.h"
#include "host/restart_orders.h"
#include "host/turns.h"
#include "node/rate_meter.h"
#include "node/starvation_watch.h"
#include "ownership/host_fsm.h"
#include "proto/control.pb.h"

namespace perch::host {

class Replica final : public ownership::ReplicaControl {
 public:
  Replica(ownership::SignalPort port, ownership::HostFsm& fsm, node::StarvationWatch& starvation,
          config::Router config, Surroundings& host);
  ~Replica() override;
  Replica(const Replica&) = delete;

  // False if the gate and this host disagree on the epoch.
  // With a `head`, the frame may be only its start.
  bool on_frame(Time now, node::Link& gate, Epoch epoch, const wire::Frame& frame,
                const std::optional<wire::Head>& head);

  // When attend() must deal with what on_frame() has left.
  [[nodiscard]] Time inputs_due_at() const { return is_stirred() ? Time{} : turns_.due_at(); }

  // Starts to fetch what attend() will read of this object.
  void prefetch() const { prefetch_between(this, &reported_); }

  // Takes the queued segments, if they are due. Returns whether they have given an idle sandbox long work.
  bool take_queue(Time now);

  // After the HostFsm has had it.
  void on_signal(Time now, const ownership::Process& from, const ownership::Signal& signal);
  void on_silent_gateway(Time now, const node::Link& gate, Epoch epoch, Ipv4Address gateway);
  void on_table_message(Time now, const node::Link& from, const fib::Message& message);
  // False if the gate has no route that the sandbox lacks.
  bool ask_gate(const fib::LookupRequest& request);

  void on_assign(Time now, const proto::Assign& order, std::optional<config::Router> config);
  // Returns when attend() is needed.
  Time on_message(Time now, runtime::StreamId stream, Incarnation from, const Message& message);
  void on_closed(Time now, runtime::StreamId stream);

  // The customer is deleted. Whoever serves tells the peers, and the shadow stays in case that falls to it.
  void dismiss(Time now);
  [[nodiscard]] bool may_go(Time now) const;

  // Timers, config, the journal and held segments: all that is quick. Returns when to call it again.
  Time attend(Time now);

  // Long work, a slice at a time. A recovering sandbox needs an allowance to send routes to the backbone.
  [[nodiscard]] bool has_work(Time now) const;
  [[nodiscard]] bool has_chunk_due(Time now) const;  // of a copy, either way
  [[nodiscard]] bool is_behind() const { return follower_.has_batches(); }
  [[nodiscard]] bool holds_up_handover() const { return follower_.has_marker(); }
  [[nodiscard]] bool wants_allowance(Time now) const;
  uint32_t work(Time now, uint32_t allowance);
  void copy_chunk(Time now);

  // The host has spent that CPU time on it, other than on a copy. The leader places it by the rate.
  void charge(Duration time) { cpu_time_ += time; }

  [[nodiscard]] const sandbox::Sandbox* sandbox() const { return holding_.sandbox(); }
  [[nodiscard]] wire::SwitchMtus switch_mtus() const { return outbox_.switch_mtus(); }
  [[nodiscard]] config::Router latest_config() const { return holding_.latest_config(); }
  [[nodiscard]] const config::Limits& limits() const { return holding_.latest_outline().customer.limits; }

  [[nodiscard]] bool is_border() const { return holding_.latest_outline().border().has_value(); }
  [[nodiscard]] bool has_bfd() const { return bfd_silence_ != Duration::max(); }
  [[nodiscard]] bool is_owner() const { return fsm_.is_owner(); }
  [[nodiscard]] bool is_running() const { return fsm_.state() == ownership::HostFsm::State::serving; }

  // As in sandbox::Sandbox; the first only while it is running.
  Result<bool> send_echo(Time now, const forwarding::Echo& echo) {
    return holding_.sandbox()->send_echo(now, echo, outbox_.output());
  }
  Result<nlohmann::json> clear(Time now, const nlohmann::json& arguments);
  void forget_echo(uint32_t token) {
    if (sandbox() != nullptr) holding_.sandbox()->forget_echo(token);
  }

  // The batch that an owner's latest inputs will be in, and whether the shadow is waited for no longer.
  [[nodiscard]] Position next_batch() const { return {fsm_.epoch(), holding_.journal().head().index + 1}; }
  [[nodiscard]] bool is_replicated(Position batch) const { return outbox_.has_released(batch.index); }

  // An owner's shadow, or a shadow's owner; or none.
  [[nodiscard]] Incarnation partner() const;

  // Whether the leader should hear of it at once.
  bool take_change();
  void report(Time now, proto::ReplicaReport& report);
  [[nodiscard]] proto::ReplicaReport::State state() const;

  // Adds to the host's tally what the sandbox has done as the owner since the last call.
  void tally();

  [[nodiscard]] bool is_recovering() const { return sandbox() != nullptr && sandbox()->summary().recovering; }

  // This host has not run since then.
  void note_pause(Time since) {
    if (is_running()) deaf_since_ = deaf_since_.value_or(since);
  }

 private:
  // What the leader is told of at once. Figures wait for the next report.
  struct News {
    proto::ReplicaReport::State state{};
    Epoch epoch{};
    Epoch latest_term{};
    Revision assigned{};
    Revision in_effect{};
    bool recovering = false;
    bool has_left_term = false;
    Epoch pledged_term{};
    bool shadow_has_all = false;
    bool has_sessions = false;  // for which the leader waits out a stall

    bool operator==(const News&) const = default;
  };

  [[nodiscard]] ownership::ReplicaStatus status() const override;
  void take_over(Time now, const ownership::Serve& serve) override;
  void stop(Time now, const ownership::Marker& marker, Incarnation next_owner, bool first) override;
  [[nodiscard]] bool has_reached(Position high_water_mark) const override;
  [[nodiscard]] bool has_sent_all() const override { return outbox_.empty(); }
  void step_down(Time now) override;
  void announce(Time now) override { holding_.sandbox()->announce(now, outbox_.output()); }

  [[nodiscard]] bool runs_for(const node::Link& gate, Epoch epoch) const {
    return is_running() && fsm_.owns(gate.incarnation(), epoch);
  }
  [[nodiscard]] bool is_stirred() const { return is_running() && holding_.sandbox()->has_journal(); }
  void on_stale_frame(Time now, const node::Link& gate, Epoch epoch);

  [[nodiscard]] bool is_following() const { return fsm_.epoch() != Epoch{} && !port_.is_self(fsm_.owner()); }
  [[nodiscard]] bool is_target() const { return std::ranges::count(learners_, port_.self) != 0; }
  [[nodiscard]] bool is_in_step() const;
  [[nodiscard]] bool may_store_batches() const;
  [[nodiscard]] Time braked_until(Time now) const;
  [[nodiscard]] bool has_own_work(Time now, bool with_allowance) const;
  [[nodiscard]] bool waits_for_followers(Time now) const {
    return feed_.is_crowded(now) && brake_.may_wait(now);
  }
  Time mind_brake(Time now);
  uint32_t run_sandbox(Time now, uint32_t allowance);
  void start_from_config(Time now, const ownership::Serve& serve);
  void apply_config(Time now);
  [[nodiscard]] Time timers_due_at() const;
  Time serve(Time now);
  bool release_if_that_is_all(Time now);
  Time publish(Time now, bool hears_gate);
  void stop_publishing();
  bool mind_gate(Time now);
  void mind_hold(Time now);
  void write_journal(Time now, bool with_counters);
  void list_sessions(Time now);
  void watch_gates();
  [[nodiscard]] bool may_copy(Incarnation host) const;
  [[nodiscard]] bool is_noticed_learner(Incarnation host, runtime::StreamId stream) const;

  ownership::SignalPort port_;
  ownership::HostFsm& fsm_;
  node::StarvationWatch& starvation_;  // through which `fsm_` sees its gates
  Surroundings& host_;
  Turns turns_;
  HeadAnswerer heads_;
  Holding holding_;
  Outbox outbox_;
  std::unique_ptr<Publication> publication_;  // while it is the owner
  std::unique_ptr<BfdPublisher> bfd_;         // likewise
  Feed feed_;
  Brake brake_;
  Follower follower_;

  std::pair<Epoch, Epoch> terms_;  // the oldest and the latest that it was assigned
  bool is_shadow_ = false;         // in any of those terms
  bool is_leaving_ = false;        // it has a seat in an earlier one, and is to have none after that
  std::vector<Incarnation> learners_;
  std::vector<ownership::Notice::Learner> noticed_learners_;  // by the gate's word, since the last Assign
  std::vector<node::Watch> gates_;
  uint64_t watched_version_ = 0;
  Duration bfd_silence_ = Duration::max();
  std::optional<Time> deaf_since_;
  Hold hold_;
  Time term_assigned_at_{};  // the latest
  RestartOrders restart_orders_;
  Time counters_at_{};
  Time list_sessions_at_{};
  std::pair<uint64_t, uint64_t> listed_sessions_;  // how many were up, and had been lost
  Time corrected_at_{};
  Time worked_at_{};
  Duration slice_took_{};  // the last of its own
  Time go_by_ = kNever;
  bool shut_down_ = false;
  bool only_segments_wait_ = false;  // for the shadow, as of the last serve()
  bool has_work_of_tick_ = false;    // that is left over
  bool has_worked_ = false;          // since the last batch

  std::unique_ptr<sandbox::Counts> tallied_;  // while it is the owner
  node::RateMeter meter_;
  Duration cpu_time_{};
  node::RateMeter cpu_meter_;
  News reported_;
};

}  // namespace perch::host
