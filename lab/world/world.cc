#include "lab/world/world.h"

#include "lab/world/bare_relay.h"
#include "lab/world/shard_thread.h"

namespace perch::lab {
namespace {

constexpr Duration kRelayProbeInterval = 1ms;

// Asks all the shards at once.
template <class Answer, class Question>
Answer gather(const std::map<uint32_t, std::unique_ptr<ShardThread>>& shards, const Question& question) {
  std::vector<std::future<Answer>> answers;
  for (const auto& [number, thread] : shards) {
    answers.push_back(thread->ask(std::bind_front(question, std::cref(*thread))));
  }
  Answer all;
  for (auto& answer : answers) all.merge(answer.get());
  return all;
}

}  // namespace

World::World(const Plan& plan, std::unique_ptr<BareRelay> relay, Duration linger)
    : plan_(plan), relay_(std::move(relay)), linger_(linger) {}
World::~World() = default;

Result<std::unique_ptr<World>> World::open(const Plan& plan, const Underlay& underlay,
                                           std::optional<std::vector<uint32_t>> shards, Duration linger,
                                           std::span<const std::unique_ptr<Card>> cards) {
  Result<std::unique_ptr<BareRelay>> relay = BareRelay::open();
  if (!relay) return relay.error();
  std::unique_ptr<World> world(new World(plan, *std::move(relay), linger));
  for (uint32_t number = 0; number < plan.shards(); ++number) {
    if (shards && std::ranges::find(*shards, number) == shards->end()) continue;
    auto thread = ShardThread::start(plan, underlay, number, linger, cards);
    if (!thread) return thread.error();
    world->shards_[number] = std::move(*thread);
  }
  return world;
}

void World::tell_all(const Command& command) {
  for (const auto& [number, thread] : shards_) thread->tell(command);
}

void World::tell_shard_of(CustomerIndex customer, Command command) {
  const auto shard = shards_.find(plan_.customer(customer).shard);
  if (shard != shards_.end()) shard->second->tell(std::move(command));
}

Progress World::progress() {
  return gather<Progress>(shards_, [](const ShardThread&, Shard& shard, Time) { return shard.progress(); });
}

// Drops before time 0 are no part of the record, so the count starts that far below zero.
void World::start_load(Time zero) {
  relay_->start_probing(std::max(kRelayProbeInterval, linger_));
  for (const auto& [number, thread] : shards_) {
    thread->tell([this, zero, &thread = *thread](Shard& shard, Time) {
      const LabFaults before = thread.drops();
      shard.faults() = {.receive_drops = -before.receive_drops, .send_drops = -before.send_drops};
      shard.compare_with(relay_->stalls());
      shard.start_load(zero);
    });
  }
}

void World::begin_window(Time from) {
  tell_all([=](Shard& shard, Time) { shard.begin_window(from); });
}

void World::stop_load() {
  tell_all([](Shard& shard, Time now) { shard.stop_load(now); });
}

Record World::finish() {
  return gather<Record>(shards_, [](const ShardThread& thread, Shard& shard, Time now) {
    shard.faults().merge(thread.drops());
    return shard.finish(now);
  });
}

void World::probe(CustomerIndex customer, bool on) {
  tell_shard_of(customer, [=](Shard& shard, Time) { shard.probe(customer, on); });
}

void World::flap(CustomerIndex customer, double share, Duration away) {
  tell_shard_of(customer, [=](Shard& shard, Time now) { shard.flap(customer, share, now + away); });
}

void World::flood(CustomerIndex customer, FloodKind kind, uint64_t pps) {
  tell_shard_of(customer, [=](Shard& shard, Time now) { shard.flood(now, customer, kind, pps); });
}

void World::add_customer(CustomerIndex customer) {
  tell_all([=](Shard& shard, Time now) { shard.set_present(now, customer, true); });
  await_shard_of(customer);
}

void World::remove_customer(CustomerIndex customer) {
  tell_all([=](Shard& shard, Time now) { shard.set_present(now, customer, false); });
  await_shard_of(customer);
}

void World::set_running(NodeName node, Running state) {
  tell_all([=](Shard& shard, Time now) { shard.set_running(now, node, state); });
}

void World::config_requested(CustomerIndex customer, ConfigVersion version) {
  tell_shard_of(customer, [=](Shard& shard, Time) { shard.config_of(customer).requested(version); });
  await_shard_of(customer);
}

void World::config_acknowledged(CustomerIndex customer, ConfigVersion version) {
  tell_shard_of(customer,
                [=](Shard& shard, Time now) { shard.config_of(customer).acknowledged(now, version); });
}

void World::await_shard_of(CustomerIndex customer) {
  const auto shard = shards_.find(plan_.customer(customer).shard);
  if (shard != shards_.end()) shard->second->ask([](Shard&, Time) {}).wait();
}

}  // namespace perch::lab
