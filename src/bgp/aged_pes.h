#pragma once

// The PEs whose routes a border passes on from a reflector that it has lost. They go when the border would
// have withdrawn them, even if it is lost too by then.

#include <map>

#include "base/address.h"
#include "base/time.h"

namespace perch::bgp {

class AgedPes {
 public:
  void name(Ipv4Address pe, Time until, bool is_doubted);
  void forget_named();

  // The border's routes are about to become stale. `has_older_routes`: some are already.
  void on_loss(bool has_older_routes);
  // Returns whether expired() has changed.
  bool poll(Time now, bool has_stale_routes);
  [[nodiscard]] Time next_deadline() const { return next_expiry_; }

  // Both in order. BFD has failed between the border and the reflector of a doubted one.
  [[nodiscard]] const std::vector<Ipv4Address>& doubted() const { return doubted_; }
  // These do not even forward, if they are still doubted.
  [[nodiscard]] const std::vector<Ipv4Address>& dark() const { return dark_; }
  bool set_dark(const std::vector<Ipv4Address>& dark) { return std::exchange(dark_, dark) != dark; }
  [[nodiscard]] const std::vector<Ipv4Address>& expired() const { return expired_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(named_, expiring_, doubted_, expired_, next_expiry_);
    archive.advisory(dark_);
  }

 private:
  std::map<Ipv4Address, Time> named_;     // in the latest session
  std::map<Ipv4Address, Time> expiring_;  // in those that have left stale routes
  std::vector<Ipv4Address> doubted_;
  std::vector<Ipv4Address> dark_;
  std::vector<Ipv4Address> expired_;
  Time next_expiry_ = kNever;
};

}  // namespace perch::bgp
