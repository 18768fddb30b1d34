#include "lab/world/shard_thread.h"

#include <set>

#include <pthread.h>
#include <sys/eventfd.h>

#include "lab/fleet/layout.h"
#include "lab/world/thread_team.h"
#include "runtime/system.h"

namespace perch::lab {
namespace {

constexpr Duration kLongestSleep = 20ms;
constexpr int kBatchesPerRound = 4;
constexpr size_t kMostFromQueue = 2048;  // more than a round sends

}  // namespace

Result<std::unique_ptr<ShardThread>> ShardThread::start(const Plan& plan, const Underlay& underlay,
                                                        uint32_t number, Duration linger,
                                                        std::span<const std::unique_ptr<Card>> cards) {
  std::unique_ptr<ShardThread> self(new ShardThread);
  self->number_ = number;
  self->linger_ = linger;
  for (const auto& card : cards) self->cards_.push_back(card.get());
  for (const SiteUnderlay& site : underlay) {
    Endpoint previous;
    for (const Endpoint local : site.shards[number].by_role()) {
      self->addresses_.push_back(local.address);
      if (local == std::exchange(previous, local)) {
        self->watched_.push_back({-1});
        self->sockets_.push_back(self->sockets_.back());
        continue;
      }
      auto socket = runtime::UdpSocket::open(local);
      if (!socket) return socket.error();
      (*socket)->time_arrivals();
      self->watched_.push_back({(*socket)->fd(), POLLIN});
      self->sockets_.push_back(std::move(*socket));
    }
  }
  self->doorbell_ = runtime::Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!self->doorbell_) return runtime::system_failure("cannot make an eventfd");
  self->watched_.push_back({self->doorbell_.get(), POLLIN});

  self->thread_ = std::jthread([thread = self.get(), &plan, underlay, number](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), fmt::format("shard-{}", number).c_str());
    runtime::ask_for_short_turns();
    Shard shard(plan, underlay, number, std::bind_front(&ShardThread::send, thread),
                std::bind_front(&ShardThread::way_to_cards, thread, number));
    thread->add_lanes(plan, shard);
    thread->run(stop, shard);
  });
  return self;
}

void ShardThread::tell(Command command) {
  {
    const std::scoped_lock lock(mutex_);
    commands_.push_back(std::move(command));
  }
  eventfd_write(doorbell_.get(), 1);
}

LabFaults ShardThread::drops() const {
  LabFaults drops{.send_drops = card_drops_};
  for (const auto& socket : std::set(sockets_.begin(), sockets_.end())) {
    drops.receive_drops += socket->receive_drops();
    drops.send_drops += socket->send_drops();
  }
  return drops;
}

void ShardThread::run(const std::stop_token& stop, Shard& shard) {
  ThreadTeam lanes(std::max<uint32_t>(shard.lanes().size(), 1), [&](uint32_t number) {
    Lane& lane = shard.lanes()[number];
    while (!receive_from_cards(lane.number, lane.inlet)) {
    }
    lane.poll(runtime::monotonic_now());
  });
  Time deadline = runtime::monotonic_now();
  while (!stop.stop_requested()) {
    wait_until(deadline);
    const Time woke = runtime::monotonic_now();
    shard.faults().worst_lateness = std::max(shard.faults().worst_lateness, woke - deadline);
    obey(shard);
    const bool drained = receive(shard);
    if (!shard.lanes().empty()) lanes.run();
    const Time now = runtime::monotonic_now();
    const Time next = shard.poll(now);
    // While there is more to do, lateness is counted from when the sockets were last looked at.
    deadline = drained && next > now ? std::min(next, now + kLongestSleep) : woke;
    if (linger_ > 0s && deadline > now) {
      deadline = std::max(deadline, woke + linger_);
      std::this_thread::sleep_for(woke + linger_ - runtime::monotonic_now());
    } else if (shard.is_loading() && deadline <= now + kTick) {
      // The kernel notes when packets arrive, so they can wait for the next burst. To be woken for each would
      // cost their sender.
      std::this_thread::sleep_for(deadline - runtime::monotonic_now());
    }
  }
}

void ShardThread::wait_until(Time deadline) {
  const Duration wait = std::max(deadline - runtime::monotonic_now(), Duration{});
  const timespec timeout{0, wait.count()};
  ppoll(watched_.data(), watched_.size(), &timeout, nullptr);
}

void ShardThread::send(SwitchId from, std::span<const Datagram> datagrams) {
  sockets_[from.index()]->send(datagrams);
}

Switch::Shortcut ShardThread::way_to_cards(uint32_t end, SwitchId from) {
  if (cards_.empty()) return {};
  const auto take = [this, end, from_switch = addresses_[from.index()]](Endpoint to, Bytes datagram) {
    const auto card = std::ranges::find(cards_, to, &Card::node);
    if (card == cards_.end() || !Card::carries(datagram)) return false;
    if (!(*card)->send(end, from_switch, datagram)) ++card_drops_;
    return true;
  };
  const auto flush = [this, end] {
    for (Card* card : cards_) card->flush(end);
  };
  return {take, flush};
}

bool ShardThread::receive_from_cards(uint32_t end, Inlet& inlet) {
  bool drained = true;
  for (Card* card : cards_) {
    const Time now = runtime::monotonic_now();
    drained &= card->receive(end, kMostFromQueue, [&](const Card::Arrival& arrival) {
      for (size_t i = 0; i < addresses_.size(); ++i) {
        if (addresses_[i] == arrival.at_switch)
          inlet.on_datagram({now, arrival.time, SwitchId::from_index(i), card->node()}, arrival.datagram);
      }
    });
  }
  return drained;
}

void ShardThread::add_lanes(const Plan& plan, Shard& shard) {
  if (cards_.empty()) return;
  for (uint32_t lane = plan.shards(); const uint32_t its_shard : plan.shards_of_lanes()) {
    if (its_shard == number_) shard.add_lane(lane, std::bind_front(&ShardThread::way_to_cards, this, lane));
    ++lane;
  }
}

// False if some socket or card still has more.
bool ShardThread::receive(Shard& shard) {
  bool drained = receive_from_cards(number_, shard.inlet());
  for (size_t i = 0; i < sockets_.size(); ++i) {
    if (watched_[i].revents == 0) continue;
    for (int batch = 0; batch < kBatchesPerRound; ++batch) {
      receive_batch(shard, i);
      if (sockets_[i]->drained()) break;
    }
    drained = drained && sockets_[i]->drained();
  }
  return drained;
}

// The switches that share a socket follow each other, and each is shown every datagram.
void ShardThread::receive_batch(Shard& shard, size_t first_switch) {
  runtime::UdpSocket& socket = *sockets_[first_switch];
  const auto datagrams = socket.receive();
  const Time now = runtime::monotonic_now();
  for (size_t d = 0; d < datagrams.size(); ++d) {
    const Duration waited = socket.waited(d);
    // A switch learns only the address, as the source port varies by flow.
    const Endpoint from{datagrams[d].peer.address, kVxlanPort};
    for (size_t i = first_switch; i < sockets_.size() && sockets_[i].get() == &socket; ++i)
      shard.on_datagram(now, SwitchId::from_index(i), from, datagrams[d].bytes, waited);
  }
}

void ShardThread::obey(Shard& shard) {
  eventfd_t rings = 0;
  if (watched_.back().revents == 0 || eventfd_read(doorbell_.get(), &rings) != 0) return;
  std::vector<Command> commands;
  {
    const std::scoped_lock lock(mutex_);
    commands.swap(commands_);
  }
  for (const Command& command : commands) command(shard, runtime::monotonic_now());
}

}  // namespace perch::lab
