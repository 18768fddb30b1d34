#pragma once

// All that is outside Perch: customer routers, reflectors and their traffic, and the checks on what they see.
//
// Each shard of the plan runs on a thread of its own. Every method may be called from any thread; those that
// return nothing only queue their work, and each shard does its work in the order of the calls.
//
//   open(), apply the configs, wait for progress().converged(), start_load(), play the steps, stop_load(),
//   wait for progress().quiet() or give up, finish().

#include <functional>
#include <memory>

#include "base/result.h"
#include "lab/check/progress.h"
#include "lab/check/record.h"
#include "lab/model/config.h"

namespace perch::lab {

class BareRelay;
class Card;
class Shard;
class ShardThread;

class World {
 public:
  // Binds the sockets; the peers then wait for their sandboxes to connect. The plan must outlive the world.
  // With `shards`, only those run here, and what concerns the others' customers is ignored.
  // Data packets for an I/O node that has one of the `cards` go by that.
  static Result<std::unique_ptr<World>> open(const Plan& plan, const Underlay& underlay,
                                             std::optional<std::vector<uint32_t>> shards = std::nullopt,
                                             Duration linger = {},
                                             std::span<const std::unique_ptr<Card>> cards = {});
  ~World();

  [[nodiscard]] Progress progress();

  // Starts traffic, churn and the record. `zero` is about runtime::monotonic_now().
  void start_load(Time zero);
  // What happens from `from` on goes into a new entry of Record::windows.
  void begin_window(Time from);
  // Also ends probes and floods, and lets slow readers read at full speed.
  void stop_load();
  // Compares every peer's table with the model's, and ends the record.
  [[nodiscard]] Record finish();

  // Both ways, at the scenario's probe interval. Calls do not nest.
  void probe(CustomerIndex customer, bool on);
  void flap(CustomerIndex customer, double share, Duration away);
  // A rate of zero ends it. Floods of several kinds add up.
  void flood(CustomerIndex customer, FloodKind kind, uint64_t pps);

  // Call each before asking Perch. An added customer carries load once it has converged. A removed one's
  // sessions may close, and the reflectors must be rid of its routes in the end.
  void add_customer(CustomerIndex customer);
  void remove_customer(CustomerIndex customer);

  // For the nodes that the lab plays: a reflector, or `customers`. One that is killed loses its sessions and
  // tables; one that is paused says nothing and reads nothing. A reflector's packets go on meanwhile.
  void set_running(NodeName node, Running state);

  // Keep one change to a customer in flight at a time. The first call returns once the peers expect the
  // effect, which comes before asking Perch; the second follows the acknowledgement, if there is one.
  void config_requested(CustomerIndex customer, ConfigVersion version);
  void config_acknowledged(CustomerIndex customer, ConfigVersion version);

 private:
  World(const Plan& plan, std::unique_ptr<BareRelay> relay, Duration linger);
  using Command = std::function<void(Shard&, Time)>;
  void tell_all(const Command& command);
  void tell_shard_of(CustomerIndex customer, Command command);
  void await_shard_of(CustomerIndex customer);

  const Plan& plan_;
  std::unique_ptr<BareRelay> relay_;
  Duration linger_;
  std::map<uint32_t, std::unique_ptr<ShardThread>> shards_;
};

}  // namespace perch::lab
