#include "lab/scenario/yaml.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace perch::lab {

Value::Value(const YAML::Node& node, std::string key, int line)
    : node_(node), key_(std::move(key)), line_(line) {}

void Value::reject(std::string problem) const { throw FileError{line_, key_, std::move(problem)}; }

std::string Value::text() const {
  if (!node_.IsScalar()) reject("expected a single value");
  return node_.Scalar();
}

double Value::number(double min, double max) const {
  double value = 0;
  if (!absl::SimpleAtod(text(), &value) || !(value >= min && value <= max)) {
    reject(fmt::format("expected a number from {} to {}, not '{}'", min, max, text()));
  }
  return value;
}

uint64_t Value::integer(uint64_t min, uint64_t max) const {
  uint64_t value = 0;
  if (!absl::SimpleAtoi(text(), &value) || value < min || value > max) {
    reject(fmt::format("expected a whole number from {} to {}, not '{}'", min, max, text()));
  }
  return value;
}

bool Value::boolean() const { return position_among({"false", "true"}) == 1; }

size_t Value::position_among(const std::vector<std::string_view>& words) const {
  const auto found = std::ranges::find(words, text());
  if (found == words.end())
    reject(fmt::format("expected one of {}, not '{}'", fmt::join(words, ", "), text()));
  return found - words.begin();
}

std::vector<Value> Value::items() const {
  if (node_.IsNull()) return {};
  if (!node_.IsSequence()) return {*this};
  std::vector<Value> items;
  for (const YAML::Node& item : node_) {
    items.emplace_back(item, fmt::format("{}[{}]", key_, items.size()), item.Mark().line + 1);
  }
  return items;
}

std::vector<std::pair<std::string, Value>> Value::entries() const {
  if (node_.IsNull()) return {};
  if (!node_.IsMap()) reject("expected keys and values");
  std::vector<std::pair<std::string, Value>> entries;
  for (const auto& entry : node_) {
    const int line = entry.first.Mark().line + 1;
    const std::string name = Value(entry.first, key_, line).text();
    const Value value(entry.second, key_.empty() ? name : key_ + "." + name, line);
    if (std::ranges::any_of(entries, [&](const auto& earlier) { return earlier.first == name; })) {
      value.reject("given twice");
    }
    entries.emplace_back(name, value);
  }
  return entries;
}

Fields::Fields(const Value& value, const std::vector<std::string_view>& keys)
    : value_(value), entries_(value.entries()) {
  for (const auto& [name, field] : entries_) {
    if (std::ranges::count(keys, name) == 0) {
      field.reject(fmt::format("unknown key; the keys here are {}", fmt::join(keys, ", ")));
    }
  }
}

const Value* Fields::find(std::string_view key) const {
  for (const auto& [name, value] : entries_) {
    if (name == key) return &value;
  }
  return nullptr;
}

const Value& Fields::required(std::string_view key) const {
  const Value* value = find(key);
  if (value == nullptr) value_.reject(fmt::format("the key '{}' is missing", key));
  return *value;
}

void Fields::read(std::string_view key, double& into, double min, double max) const {
  if (const Value* value = find(key)) into = value->number(min, max);
}

void Fields::read(std::string_view key, bool& into) const {
  if (const Value* value = find(key)) into = value->boolean();
}

}  // namespace perch::lab
