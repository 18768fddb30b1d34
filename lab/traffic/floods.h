#pragma once

// Customers that misbehave. The requests of a `queries` flood are sent by lab/steps/query_flood.h.

#include "lab/traffic/aim.h"
#include "lab/traffic/pacing.h"

namespace perch::lab {

class Floods {
 public:
  Floods(ShardContext& context, uint64_t seed) : context_(context), random_{seed} {}

  void set(Time now, Customer& customer, FloodKind kind, uint64_t pps);
  void stop(Time now);

  void poll(Time now);
  [[nodiscard]] Time next_deadline() const;

 private:
  struct Flood {
    Customer* customer = nullptr;
    FloodKind kind{};
    Pacer pacer;
    uint32_t sent = 0;
    std::optional<Aim> aim;
  };

  // Each returns whether it could send.
  bool send(Time now, Flood& flood);
  bool send_data(Time now, Flood& flood, uint32_t turn);
  bool send_update(Time now, Customer& customer, uint32_t turn);
  bool send_heavy_update(Customer& customer, uint32_t turn);
  bool send_storm(Customer& customer, uint32_t turn);
  void mark_heavy(Customer& customer, bool flooding);
  void send_garbage(Link& link, PeerIndex router, uint32_t turn);
  bool send_spoof(const CustomerPlan& customer, Link& link, uint32_t turn);
  void fill_at_random(MutableBytes room);

  ShardContext& context_;
  Random random_;
  std::vector<Flood> floods_;
};

}  // namespace perch::lab
