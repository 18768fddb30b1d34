#pragma once

// The lines of a reflector's config that make a site's borders its clients. They name no customer, so they
// are written once.

#include "config/site.h"

namespace perch::cli {

class BorderClients {
 public:
  BorderClients() = default;  // of a reflector that has no session to a border
  BorderClients(const config::Site& site, config::BorderPeer reflector);

  // Each builds on the template or peer group `perch`.
  [[nodiscard]] std::string for_bird() const;
  [[nodiscard]] std::string for_frr(std::string_view group = "perch") const;
  [[nodiscard]] std::string for_gobgp() const;

  [[nodiscard]] bool empty() const { return borders_.empty(); }

 private:
  struct Border {
    std::string name;
    Ipv4Address address;
  };

  [[nodiscard]] const std::string& password_for(std::string_view daemon, std::string_view unwritable) const;

  std::vector<Border> borders_;
  config::BorderPeer session_;
  config::Asn asn_ = 0;
  bool is_adjacent_ = false;
};

}  // namespace perch::cli
