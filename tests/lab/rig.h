#pragma once

// One of the lab's shards, wired straight to real sandboxes in virtual time. A test plays the part of a
// faulty Perch by doctoring the frames between them, or the sandboxes' config.

#include <nlohmann/json.hpp>

#include "lab/world/shard.h"
#include "sandbox/sandbox.h"

namespace perch::lab {

// With one gate and one shard.
Underlay underlay_for(uint32_t sites);

class Rig {
 public:
  // A frame on its way out of a sandbox.
  struct Frame {
    uint32_t site = 0;
    wire::Port port;
    Buffer bytes;
    Endpoint gate;

    [[nodiscard]] bool is_data() const;
    [[nodiscard]] std::optional<tcp::Segment> segment() const;
  };

  // `groups` and `load` are the YAML of a scenario's `customers` and `load`.
  explicit Rig(const std::string& groups, const std::string& load = "{pps: 2000}", uint32_t sites = 1);

  // Replaces the sandbox, if there is one, by one that has nothing but its config.
  void start(CustomerIndex customer, std::optional<Duration> outage = std::nullopt);
  void kill(CustomerIndex customer) { sandboxes_.erase(customer); }
  void remove(CustomerIndex customer);
  void configure(CustomerIndex customer, ConfigVersion version,
                 const std::function<void(nlohmann::json&)>& edit = {});

  // Its packets come back to the shard, as those do that a card leaves to a socket.
  void add_lane();

  // Converges, and starts the load.
  void begin();
  void run_for(Duration time);
  // Stops the load, and waits a while for quiet.
  Record finish();

  void deliver(const Frame& frame);
  [[nodiscard]] Time now() const { return now_; }
  [[nodiscard]] const Plan& plan() const { return plan_; }
  Shard& shard() { return shard_; }

  // Takes the place of deliver().
  std::function<void(Frame)> doctor;
  // Is shown each frame that a peer sends.
  std::function<void(const Frame&)> overhear;
  std::function<bool(const Frame&)> loses;  // those, before a sandbox has them
  std::function<bool(SwitchId from, SwitchId to)> backbone_drops;
  Duration shard_turn{};       // the least time between two slices of its work
  bool sandboxes_work = true;  // otherwise they only forward, and run TCP and their timers

 private:
  class Sink;
  struct Sent {
    SwitchId from;
    Endpoint to;
    Buffer datagram;
  };

  void step();
  bool cross_backbone(SwitchId from, Endpoint to, Bytes datagram);  // false if it is for a gate
  void to_sandbox(uint32_t site, const wire::Frame& frame);
  [[nodiscard]] config::Router router_config(CustomerIndex customer, const nlohmann::json& document);
  template <class Call>
  void call(CustomerIndex customer, Call&& call);

  Plan plan_;
  Underlay underlay_;
  std::vector<Sent> inbound_;
  std::vector<Frame> outbound_;
  Shard shard_;
  std::map<CustomerIndex, std::unique_ptr<sandbox::Sandbox>> sandboxes_;
  Time now_{1h};
  Time shard_ran_at_{};
  uint64_t revision_ = 0;
};

// Those of the figures that a faultless run leaves at zero and this one did not, as in "lost=3 resets=1".
std::string faults_in(const Record& record);
std::string evidence_in(const Record& record);

}  // namespace perch::lab
