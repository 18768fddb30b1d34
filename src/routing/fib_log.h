#pragma once

// Which forwarding entries of a sandbox have changed, numbered in order. It holds keys and no values: a
// reader looks each entry up as it is by then. The log is no part of the sandbox's state. Each copy has its
// own, and nothing in the sandbox reads it.

#include <deque>
#include <memory>

#include "base/address.h"
#include "base/ids.h"

namespace perch::routing {

struct FibKey {
  enum class Kind : uint8_t { route, neighbour, pe };

  Kind kind = Kind::route;
  uint8_t length = 0;  // of a route's prefix
  IpAddress address;
  Vni circuit{};  // of a neighbour
};

class FibLog {
 public:
  // Whoever enables it must trim it.
  void enable(bool is_enabled) {
    if (is_enabled != is_enabled_) invalidate();
    is_enabled_ = is_enabled;
  }
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }

  void add_route(const Prefix& prefix) { add({FibKey::Kind::route, prefix.length, prefix.address}); }
  void add_neighbour(Vni circuit, const IpAddress& address) {
    add({FibKey::Kind::neighbour, 0, address, circuit});
  }
  void add_pe(Ipv4Address address) { add({FibKey::Kind::pe, 0, IpAddress::from(address)}); }

  // Any entry may have changed, so every reader falls behind begin().
  void invalidate() {
    begin_ = end() + 1;
    keys_.reset();
  }

  void trim_below(uint64_t number) {
    if (number <= begin_) return;
    if (number >= end()) {
      begin_ = end();
      return keys_.reset();
    }
    keys_->erase(keys_->begin(), keys_->begin() + static_cast<ptrdiff_t>(number - begin_));
    begin_ = number;
  }

  [[nodiscard]] uint64_t begin() const { return begin_; }
  [[nodiscard]] uint64_t end() const { return begin_ + (keys_ ? keys_->size() : 0); }
  const FibKey& operator[](uint64_t number) const { return (*keys_)[number - begin_]; }

 private:
  void add(const FibKey& key) {
    if (!is_enabled_) return;
    if (!keys_) keys_ = std::make_unique<std::deque<FibKey>>();
    keys_->push_back(key);
  }

  std::unique_ptr<std::deque<FibKey>> keys_;  // null when idle, as even an empty deque takes 600 bytes
  uint64_t begin_ = 0;
  bool is_enabled_ = false;
};

}  // namespace perch::routing
