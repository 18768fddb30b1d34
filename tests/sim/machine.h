#pragma once

// A simulated machine with one process on it, and a clock that is neither right nor steady. The process takes
// no time unless it is given a core.

#include <variant>

#include "timed_loop.h"
#include "underlay.h"

namespace perch::sim {

inline constexpr uint16_t kFabricPort = 7400;
inline constexpr uint16_t kOutsidePort = 4789;

// Puts the true time and a name in front of what is logged from here on.
void speak_as(const Timeline& timeline, std::string_view name);
void narrate(const Timeline& timeline, std::string_view text);

class Kernel;

class Machine final : public Station, public runtime::Network {
 public:
  using Boot = std::function<std::unique_ptr<runtime::Node>(Machine&)>;

  // Sees every datagram that the process reads, and then every one that it sends in the same round.
  using Tap = std::function<void(const Machine&, runtime::Socket, bool sent, const Datagram&)>;

  // Its clock runs `drift` faster than true time.
  Machine(std::string name, Ipv4Address address, Timeline& timeline, Underlay& underlay, Duration offset,
          double drift, Boot boot);
  ~Machine() override;

  // Before start(). The process's work then takes that core's time, and its clock is right.
  void run_on(Core& core, const Profile& profile);
  void charge(Duration cpu);
  void charge_message(size_t bytes);

  // These two are for a process on a core. Stops nest.
  void set_stopped(bool stopped) { loop_->set_stopped(stopped); }
  [[nodiscard]] Duration cpu_time() const { return loop_->thread().cpu_time(); }

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] Ipv4Address address() const { return address_; }
  [[nodiscard]] bool is_up() const { return node_ != nullptr; }
  [[nodiscard]] bool is_paused() const { return paused_; }
  void set_tap(Tap tap) { tap_ = std::move(tap); }
  void set_other_release(bool is_other) { is_other_release_ = is_other; }  // see other_release.h

  // Of the present process, in Prometheus's text format.
  [[nodiscard]] std::string metrics() const;

  // For an I/O node that is starting. The kernel is kept when the process is killed, until the next one
  // starts.
  Kernel& load_kernel();
  [[nodiscard]] const Kernel* kernel() const { return kernel_.get(); }
  [[nodiscard]] uint32_t boots() const { return boots_; }

  // As now(), but costs the process nothing.
  [[nodiscard]] Time clock() const {
    return loop_ ? timeline_.now() : by_own_clock(std::max(busy_until_, timeline_.now()));
  }

  void start();
  void kill() { stop(true); }
  void power_off() { stop(false); }
  void crash_for(CustomerId culprit) {
    node_->blame(culprit);
    kill();
  }
  void pause() { paused_ = true; }
  void resume();

  // A pause in which the process's deputy goes on saying that it is busy.
  void starve();

  // The process is short of CPU: this much passes between any two of its readings of the clock.
  void set_step_cost(Duration cost) { step_cost_ = cost; }

  // A real process can be up to date with one socket and behind with the other.
  void leave_outside_unread_for(Duration span) { outside_unread_until_ = timeline_.now() + span; }

  // Runs `task` in the process, if the present one lives to do it.
  void post(std::function<void()> task) { post(runtime::StreamId{}, std::move(task), /*wakes=*/true); }
  [[nodiscard]] uint32_t life() const { return life_; }

  [[nodiscard]] Time now() const override;
  void note_work(Cost cost) override;
  [[nodiscard]] Time true_time() const { return timeline_.now(); }
  void send(runtime::Socket socket, std::span<const Datagram> datagrams) override;
  [[nodiscard]] Duration waited(const Datagram& datagram) const override;
  [[nodiscard]] Time drained_at(runtime::Socket socket) const override;
  [[nodiscard]] uint64_t overflows(runtime::Socket socket) const override;
  [[nodiscard]] Time drained_of(CustomerId customer) const override;
  [[nodiscard]] Time control_drained_at() const override;
  [[nodiscard]] uint64_t control_overflows() const override;
  [[nodiscard]] runtime::Load load() const override;
  void set_busy_notices(std::shared_ptr<const runtime::BusyNotices> notices) override {
    notices_ = std::move(notices);
  }
  runtime::StreamId connect(Endpoint to) override;
  void send(runtime::StreamId stream, Bytes message) override;
  void send_unhurried(runtime::StreamId stream, Bytes message) override;
  void close(runtime::StreamId stream) override;
  [[nodiscard]] bool is_connected(runtime::StreamId stream) const override {
    return underlay_.is_connected(stream);
  }
  [[nodiscard]] size_t backlog(runtime::StreamId stream) const override { return underlay_.backlog(stream); }

 private:
  [[nodiscard]] Presence presence() const override;
  void receive(Endpoint from, uint16_t port, Buffer datagram) override;
  void receive_unhurried(Endpoint from, uint16_t port, Buffer datagram) override;
  void receive(runtime::StreamId stream, Buffer message) override {
    receive(stream, std::move(message), /*wakes=*/true);
  }
  void receive_unhurried(runtime::StreamId stream, Buffer message) override {
    receive(stream, std::move(message), /*wakes=*/false);
  }
  void receive(runtime::StreamId stream, Buffer message, bool wakes);
  void receive_close(runtime::StreamId stream, runtime::CloseReason reason) override;

  struct Letter {
    runtime::Socket socket;
    Endpoint from;
    Buffer bytes;
    std::optional<Time> unhurried_since;
  };

  void post(runtime::StreamId stream, std::function<void()> task, bool wakes);
  void stop(bool politely);
  [[nodiscard]] Time by_own_clock(Time true_time) const;
  bool forward_in_kernel(Endpoint from, Bytes datagram);
  void run_at(Time when);
  void run();
  void send_notices(uint32_t starvation);
  [[nodiscard]] bool was_killed_in_round() const {
    return loop_ && loop_->thread().is_current() && loop_->thread().is_ending();
  }

  std::string name_;
  Ipv4Address address_;
  Timeline& timeline_;
  Underlay& underlay_;
  Duration offset_;
  double drift_;
  Boot boot_;
  Tap tap_;

  std::shared_ptr<const runtime::BusyNotices> notices_;
  uint32_t starvation_ = 0;  // changes when one ends
  std::unique_ptr<Kernel> kernel_;
  uint32_t boots_ = 0;
  std::unique_ptr<runtime::Node> node_;
  std::unique_ptr<TimedLoop> loop_;
  std::set<runtime::StreamId> secured_;  // whose handshake has been charged
  uint32_t life_ = 0;
  bool powered_ = true;
  bool paused_ = false;
  bool is_other_release_ = false;
  Time outside_unread_until_{};
  Duration step_cost_{};
  bool is_in_round_ = false;
  mutable Time busy_until_{};
  Time run_at_ = kNever;
  std::vector<Letter> letters_;
  Duration letter_waited_{};  // the one that is being read
  std::vector<std::function<void()>> tasks_;
  std::set<runtime::StreamId> closed_;  // since the tasks were queued
};

}  // namespace perch::sim
