#pragma once

#include <memory>

#include "security/identity.h"

namespace perch::security {

// AES-128-GMAC (NIST SP 800-38D). A key must never tag two messages under one nonce.
class Gmac {
 public:
  using Key = std::array<uint8_t, 16>;
  using Tag = std::array<uint8_t, 16>;

  explicit Gmac(const Key& key);
  Gmac(const Gmac&) = delete;
  ~Gmac();

  // Its 96 bits are these two numbers.
  struct Nonce {
    uint32_t fixed = 0;
    uint64_t counter = 0;
  };

  Tag tag(Nonce nonce, Bytes message);

  // In constant time.
  [[nodiscard]] bool verify(Nonce nonce, Bytes message, Bytes claimed);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// The one-step derivation of NIST SP 800-56C, with SHA-256.
Gmac::Key derive_key(const Secret& secret, Bytes purpose);

}  // namespace perch::security
