#pragma once

// One table of routes and the customers that share it: usually one, or with `span_sites` one in each site.

#include "lab/speakers/customer.h"

namespace perch::lab {

class Vpn {
 public:
  Vpn(Stage& stage, const CustomerPlan& first_member);

  // Has the route's origin announce it anew or withdraw it, and tells every peer's view to expect that.
  void change(Time now, RouteIndex route, bool withdraw, bool timed);
  // Whether the origin is in a state to tell its sandbox.
  [[nodiscard]] bool may_speak(Time now, Origin origin) const;

  void set_present(Time now, uint32_t member, bool present);
  void on_member_converged();

  Routes& routes() { return routes_; }
  [[nodiscard]] const Routes& routes() const { return routes_; }
  [[nodiscard]] const std::vector<std::unique_ptr<Customer>>& members() const { return members_; }

 private:
  void connect_reflectors(uint32_t from, PeerIndex reflector);
  void update_expectations();

  Routes routes_;
  std::vector<std::unique_ptr<Customer>> members_;
};

}  // namespace perch::lab
