#pragma once

// Route changes: the scenario's steady churn, and flaps.

#include "lab/speakers/customer.h"
#include "lab/traffic/pacing.h"

namespace perch::lab {

class Churn {
 public:
  Churn(uint64_t seed, Recorder& recorder) : recorder_(recorder), random_{seed} {}

  // In equal parts: new attributes, withdrawals, and withdrawn routes that come back a second or more later.
  void set_rate(Time now, double per_s, Lottery customers);

  // Its routers withdraw that share of their routes as fast as TCP allows, and then, but not before
  // `back_at`, announce them again.
  void flap(Customer& customer, double share, Time back_at);

  void poll(Time now);
  [[nodiscard]] Time next_deadline() const {
    return std::min(pacer_.next_deadline(), flaps_.empty() ? kNever : flap_at_);
  }
  [[nodiscard]] size_t flaps_under_way() const { return flaps_.size(); }

 private:
  struct Withdrawn {
    Customer* customer = nullptr;
    RouteIndex route = 0;
    Time since{};
  };
  struct Flap {
    Customer* customer = nullptr;
    double share = 0;
    Time back_at{};
    std::array<RouteRange, 2> unvisited;  // by family
    std::deque<RouteIndex> withdrawn;
  };

  bool bring_one_back(Time now);
  bool change_one(Time now);
  void change(Time now, Customer& customer, RouteIndex route, bool withdraw);
  bool advance(Time now, Flap& flap);

  Recorder& recorder_;
  Random random_;
  Pacer pacer_;
  Lottery lottery_;
  std::deque<Withdrawn> withdrawn_;
  std::vector<Flap> flaps_;
  Time flap_at_{};
};

}  // namespace perch::lab
