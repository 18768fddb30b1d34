#pragma once

// Strict reading of YAML: every mistake is thrown as a FileError that knows its line and key.

#include <string>
#include <vector>

#include <yaml-cpp/yaml.h>

#include "base/time.h"

namespace perch::lab {

struct FileError {
  int line = 0;
  std::string key;
  std::string problem;
};

// One value, with the key under which it was found.
class Value {
 public:
  Value(const YAML::Node& node, std::string key, int line);

  [[noreturn]] void reject(std::string problem) const;

  [[nodiscard]] bool is_map() const { return node_.IsMap(); }
  [[nodiscard]] std::string text() const;
  [[nodiscard]] double number(double min, double max) const;
  [[nodiscard]] uint64_t integer(uint64_t min, uint64_t max) const;
  [[nodiscard]] Duration seconds() const { return from_seconds(number(0, 4e9)); }
  [[nodiscard]] bool boolean() const;

  // The position of the text among `words`, as an enumerator.
  template <class Enum>
  [[nodiscard]] Enum choice(const std::vector<std::string_view>& words) const {
    return static_cast<Enum>(position_among(words));
  }

  // A lone value counts as a list of one.
  [[nodiscard]] std::vector<Value> items() const;
  [[nodiscard]] std::vector<std::pair<std::string, Value>> entries() const;

 private:
  [[nodiscard]] size_t position_among(const std::vector<std::string_view>& words) const;

  YAML::Node node_;
  std::string key_;
  int line_;
};

// A mapping that may hold the given keys and no others.
class Fields {
 public:
  Fields(const Value& value, const std::vector<std::string_view>& keys);

  [[nodiscard]] const Value* find(std::string_view key) const;
  [[nodiscard]] const Value& required(std::string_view key) const;

  // These leave `into` alone if the key is absent.
  template <std::unsigned_integral T>
  void read(std::string_view key, T& into, uint64_t min, uint64_t max) const {
    if (const Value* value = find(key)) into = static_cast<T>(value->integer(min, max));
  }
  void read(std::string_view key, double& into, double min, double max) const;
  void read(std::string_view key, bool& into) const;

 private:
  Value value_;
  std::vector<std::pair<std::string, Value>> entries_;
};

}  // namespace perch::lab
