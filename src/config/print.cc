#include <nlohmann/json.hpp>

#include "config/chains.h"
#include "config/schema.h"

namespace perch::config {
namespace {

using Ordered = nlohmann::ordered_json;

template <class Json, class Special = void, class T>
Json print(const T& value);

template <class Json, class T>
Json print_struct(const T& value) {
  Json object = Json::object();
  for_each_key<T>([&]<class K>(const K& key) {
    if (is_printed(value, key))
      object[std::string(key.name)] = print<Json, typename K::Form>(value.*key.member);
  });
  return object;
}

template <class Json, class Special, class T>
Json print(const T& value) {
  if constexpr (kIsOptional<T>) {
    return value ? print<Json, Special>(*value) : Json(false);
  } else if constexpr (kIsList<T>) {
    Json list = Json::array();
    for (const auto& item : value) list.push_back(print<Json, Special>(item));
    return list;
  } else if constexpr (std::same_as<T, Communities>) {
    return to_strings(value);
  } else if constexpr (std::same_as<Special, ChainForm>) {
    return is_chain(value) ? Json(policies_in(value)) : Json(value);
  } else if constexpr (HasSchema<T>) {
    return print_struct<Json>(value);
  } else {
    return FormOf<T, Special>::print(value);
  }
}

// Text goes bare only if every YAML reader takes it for text, not for a number, a time of day or a truth.
bool needs_quotes(std::string_view text) {
  constexpr std::array kSpecial{"y", "n", "yes", "no", "on", "off", "true", "false", "null"};
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) || c == '.' || c == '-' || c == '_' || c == '/';
  };
  if (text.empty() || !std::ranges::all_of(text, plain)) return true;
  if (std::isdigit(static_cast<unsigned char>(text[0]))) return std::ranges::count(text, '.') != 3;
  const auto same_word = [&](std::string_view word) {
    return std::ranges::equal(text, word, [](unsigned char a, char b) { return std::tolower(a) == b; });
  };
  return !std::isalpha(static_cast<unsigned char>(text[0])) || std::ranges::any_of(kSpecial, same_word);
}

// Nothing for what takes several lines.
std::optional<std::string> on_one_line(const Ordered& value) {
  constexpr size_t kMaxItems = 4;
  if (value.is_string() && !needs_quotes(value.get_ref<const std::string&>()))
    return value.get<std::string>();
  if (value.is_primitive() || value.empty()) return value.dump();
  if (value.is_object() || value.front().is_object() || value.size() > kMaxItems) return std::nullopt;
  std::vector<std::string> items;
  for (const Ordered& item : value) items.push_back(*on_one_line(item));
  return fmt::format("[{}]", fmt::join(items, ", "));
}

// The first line's indentation has been written.
void write_block(const Ordered& value, size_t indent, std::string& out) {
  for (auto item = value.begin(); item != value.end(); ++item) {
    if (item != value.begin()) out.append(indent, ' ');
    out += value.is_object() ? item.key() + ":" : "-";
    if (const auto line = on_one_line(*item)) {
      out += " " + *line + "\n";
    } else {
      out += value.is_object() ? "\n" + std::string(indent + 2, ' ') : " ";
      write_block(*item, indent + 2, out);
    }
  }
}

}  // namespace

nlohmann::json to_json(const Site& site) { return print<nlohmann::json>(site); }
nlohmann::json to_json(const Customer& customer) { return print<nlohmann::json>(customer); }
nlohmann::json to_json(const Document& document) { return print<nlohmann::json>(document); }

std::string to_yaml(const Document& document) {
  std::string out;
  write_block(print<Ordered>(document), 0, out);
  return out.empty() ? "customers: []\n" : out;
}

}  // namespace perch::config
