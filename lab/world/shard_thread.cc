#include "lab/world/shard_thread.h"

#include <set>

#include <pthread.h>
#include <sys/eventfd.h>

#include "lab/fleet/layout.h"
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
  for (const auto& card : cards) self->cards_[card->node().address.value] = card.get();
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
    Shard shard(plan, underlay, number, std::bind_front(&ShardThread::send, thread));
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
  Time deadline = runtime::monotonic_now();
  while (!stop.stop_requested()) {
    wait_until(deadline);
    const Time woke = runtime::monotonic_now();
    shard.faults().worst_lateness = std::max(shard.faults().worst_lateness, woke - deadline);
    obey(shard);
    const bool drained = receive(shard);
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
  by_socket_.clear();
  for (const Datagram& datagram : datagrams) {
    const auto card = cards_.find(datagram.peer.address.value);
    if (card == cards_.end() || !Card::carries(datagram.bytes)) {
      by_socket_.push_back(datagram);
    } else if (!card->second->send(number_, addresses_[from.index()], datagram.bytes)) {
      ++card_drops_;
    }
  }
  for (const auto& [address, card] : cards_) card->flush(number_);
  sockets_[from.index()]->send(by_socket_);
}

bool ShardThread::receive_from(Shard& shard, Card& card) {
  const Time now = runtime::monotonic_now();
  return card.receive(number_, kMostFromQueue, [&](const Card::Arrival& arrival) {
    for (size_t i = 0; i < addresses_.size(); ++i) {
      if (addresses_[i] == arrival.at_switch)
        shard.on_datagram(now, SwitchId::from_index(i), card.node(), arrival.datagram, now - arrival.time);
    }
  });
}

// False if some socket or card still has more.
bool ShardThread::receive(Shard& shard) {
  bool drained = true;
  for (const auto& [address, card] : cards_) drained = receive_from(shard, *card) && drained;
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
