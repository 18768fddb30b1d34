#pragma once

#include <charconv>

#include <nlohmann/json.hpp>

#include "base/address.h"
#include "base/result.h"

namespace perch::sandbox {

// Reads a query's arguments, and keeps the first thing that is wrong with them.
class Arguments {
 public:
  explicit Arguments(nlohmann::json given)
      : left_(given.is_object() ? std::move(given) : nlohmann::json::object()) {}

  // Empty if it is absent.
  std::string text(const char* key) {
    if (!left_.contains(key)) return {};
    std::string value = left_[key].is_string() ? left_[key].get<std::string>() : left_[key].dump();
    left_.erase(key);
    return value;
  }

  std::optional<IpAddress> address(const char* key) {
    const std::string value = text(key);
    const auto parsed = IpAddress::parse(value);
    require(value.empty() || parsed, fail("{}: '{}' is not an address", key, value));
    return parsed;
  }

  template <class T>
  T number(const char* key, T usual, T least, T most) {
    const std::string value = text(key);
    if (value.empty()) return usual;
    T parsed{};
    const auto [end, error] = std::from_chars(value.data(), value.data() + value.size(), parsed);
    const bool sound =
        error == std::errc{} && end == value.data() + value.size() && least <= parsed && parsed <= most;
    require(sound, fail("{}: must be a number from {} to {}", key, least, most));
    return sound ? parsed : usual;
  }

  void require(bool condition, Error otherwise) {
    if (!condition && !problem_) problem_ = std::move(otherwise);
  }

  // To be asked when all have been read.
  [[nodiscard]] std::optional<Error> problem() const {
    return left_.empty() ? problem_ : fail("unknown argument '{}'", left_.begin().key());
  }

 private:
  nlohmann::json left_;
  std::optional<Error> problem_;
};

}  // namespace perch::sandbox
