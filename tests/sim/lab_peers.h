#pragma once

// The lab's routers, reflectors and traffic for a scenario file, behind sockets and on a thread as in
// lab/world/shard_thread.h.

#include "lab/world/shard.h"
#include "receive_queue.h"
#include "site.h"

namespace perch::sim {

class LabPeers {
 public:
  // Without a core to share, the lab has as many as it needs, and its work takes no time.
  LabPeers(Timeline& timeline, Underlay& underlay, const lab::Plan& plan, const lab::Underlay& addresses,
           Core* shared_core);
  ~LabPeers() { thread_.end(); }

  // For a command; the shard runs afterwards.
  lab::Shard& shard() {
    thread_.note_event();
    return shard_;
  }
  [[nodiscard]] lab::Progress progress() const { return shard_.progress(); }

 private:
  struct Switch final : Station {
    explicit Switch(Thread& reader) : queue(reader) {}

    [[nodiscard]] Presence presence() const override { return Presence::refusing; }
    void receive(Endpoint from, uint16_t /*port*/, Buffer datagram) override {
      queue.push(from, std::move(datagram));
    }
    void receive(runtime::StreamId /*stream*/, Buffer /*message*/) override {}
    void receive_close(runtime::StreamId /*stream*/, runtime::CloseReason /*reason*/) override {}

    ReceiveQueue queue;
  };

  void run_round();
  void read(size_t number);

  Timeline& timeline_;
  Core own_core_;
  Thread thread_;
  lab::Shard shard_;
  std::deque<Switch> switches_;
  Duration sending_cost_{};  // charged once the shard has returned, so that no command finds it in mid-call
};

}  // namespace perch::sim
