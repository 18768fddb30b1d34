#include "sandbox/input.h"

#include "config/validate.h"

namespace perch::sandbox {

bool is_complete(const config::Router& config) {
  const config::Identity& identity = config.customer.identity;
  return identity.address && identity.mac && identity.rd && identity.label && !config::validate(config);
}

}  // namespace perch::sandbox
