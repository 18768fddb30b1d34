#pragma once

// Gives a Shard its sockets, its clock and a thread.

#include <future>
#include <mutex>
#include <thread>

#include <poll.h>

#include "lab/port/card.h"
#include "lab/world/shard.h"
#include "runtime/udp_socket.h"

namespace perch::lab {

class ShardThread {
 public:
  using Command = std::function<void(Shard&, Time)>;

  static Result<std::unique_ptr<ShardThread>> start(const Plan& plan, const Underlay& underlay,
                                                    uint32_t number, Duration linger,
                                                    std::span<const std::unique_ptr<Card>> cards);

  void tell(Command command);

  template <class Question>
  auto ask(Question question) {
    using Answer = std::invoke_result_t<Question, Shard&, Time>;
    auto task = std::make_shared<std::packaged_task<Answer(Shard&, Time)>>(std::move(question));
    auto answer = task->get_future();
    tell([task](Shard& shard, Time now) { (*task)(shard, now); });
    return answer;
  }

  // Datagrams that its sockets have dropped.
  [[nodiscard]] LabFaults drops() const;

 private:
  ShardThread() = default;
  void run(const std::stop_token& stop, Shard& shard);
  void wait_until(Time deadline);
  void send(SwitchId from, std::span<const Datagram> datagrams);
  // `end` is the shard's number, or a lane's.
  Switch::Shortcut way_to_cards(uint32_t end, SwitchId from);
  bool receive_from_cards(uint32_t end, Inlet& inlet);
  void add_lanes(const Plan& plan, Shard& shard);
  bool receive(Shard& shard);
  void receive_batch(Shard& shard, size_t first_switch);
  void obey(Shard& shard);

  std::vector<std::shared_ptr<runtime::UdpSocket>> sockets_;  // by SwitchId::index()
  std::vector<Ipv4Address> addresses_;                        // likewise
  std::vector<Card*> cards_;
  std::atomic<uint64_t> card_drops_;
  runtime::Descriptor doorbell_;
  uint32_t number_ = 0;
  Duration linger_{};
  std::vector<pollfd> watched_;  // the sockets, and then the doorbell

  std::mutex mutex_;
  std::vector<Command> commands_;
  std::jthread thread_;
};

}  // namespace perch::lab
