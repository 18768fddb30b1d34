#pragma once

#include "security/authority.h"
#include "security/credentials.h"

namespace perch::test {

inline const security::Authority& site_authority() {
  static const auto authority = security::Authority::create("test");
  return authority;
}

// With a new key each time.
inline std::shared_ptr<const security::Credentials> credentials_for(
    const security::Identity& node, const security::Authority& authority = site_authority()) {
  return *security::Credentials::from_pem(authority.issue(node), authority.certificate_pem());
}

}  // namespace perch::test
