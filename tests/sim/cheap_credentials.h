#pragma once

#include <functional>

#include "base/archive.h"
#include "security/identity.h"

namespace perch::sim {

// Certificates that nobody has signed, and a key exchange that is a multiplication. The fabric's
// introductions, keys, tags and replay windows are the real ones.
class CheapCredentials final : public security::Introducer {
 public:
  // Another `edition` is another key for the same node.
  CheapCredentials(
      const security::Identity& identity, uint32_t edition, std::function<void()> on_meeting = [] {})
      : own_{identity, uint64_t{identity.address.value} << 16 | edition << 1 | 1},
        bytes_(save(own_)),
        on_meeting_(std::move(on_meeting)) {}

  [[nodiscard]] Bytes certificate() const override { return bytes_; }

  [[nodiscard]] Result<security::Acquaintance> meet(Bytes certificate) const override {
    on_meeting_();
    const Certificate theirs = load<Certificate>(certificate).value();
    security::Acquaintance met{theirs.identity};
    store_be(met.secret.data(), own_.key * theirs.key);
    return met;
  }

  [[nodiscard]] Buffer sign(Bytes message) const override { return save(std::pair(message, own_.key)); }

  [[nodiscard]] std::optional<security::Identity> signer_of(Bytes message, Bytes signature,
                                                            Bytes certificate) const override {
    const Certificate theirs = load<Certificate>(certificate).value();
    const bool fits = std::ranges::equal(signature, save(std::pair(message, theirs.key)));
    return fits ? std::optional(theirs.identity) : std::nullopt;
  }

 private:
  struct Certificate {
    security::Identity identity;
    uint64_t key = 0;
  };

  Certificate own_;
  Buffer bytes_;
  std::function<void()> on_meeting_;
};

}  // namespace perch::sim
