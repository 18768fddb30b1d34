#pragma once

#include "security/openssl.h"

namespace perch::security {

// A name in every controller's certificate and in no other, since etcd can ask for a name but not for a role.
inline constexpr std::string_view kControllerHostname = "controller.perch";

// A site's certificate authority. No node needs its key.
class Authority {
 public:
  static Authority create(const std::string& site);
  static Result<Authority> from_pem(std::string_view key_and_certificate);

  [[nodiscard]] std::string site() const { return subject_entry(*certificate_, NID_organizationName); }
  [[nodiscard]] std::string certificate_pem() const { return to_pem(*certificate_); }
  [[nodiscard]] std::string secret_pem() const { return to_pem(*key_) + certificate_pem(); }

  // A new private key and its certificate, as PEM.
  [[nodiscard]] std::string issue(const Identity& node) const;

  // A revocation list, as PEM, with all of an earlier one if that is not empty, and these.
  [[nodiscard]] Result<std::string> revoke(std::string_view earlier_list,
                                           std::span<const Certificate> certificates) const;

 private:
  Authority(PrivateKey key, Certificate certificate)
      : key_(std::move(key)), certificate_(std::move(certificate)) {}

  PrivateKey key_;
  Certificate certificate_;
};

}  // namespace perch::security
