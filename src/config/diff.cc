#include "config/diff.h"

#include <map>
#include <set>

#include "config/document.h"
#include "config/secrets.h"

namespace perch::config {
namespace {

using Json = nlohmann::json;
using Labels = std::vector<std::string>;

const Json kNothing;

std::string_view last_key(std::string_view path) { return path.substr(path.rfind('.') + 1); }

// Such an object switches something on by being there, and needs no key. So the loss of its keys does not say
// whether it is off or back at its defaults.
bool is_switch(std::string_view key) { return key == "bfd" || key == "router_advertisements"; }

// Whether it matters where in such a list a new item goes.
bool is_ordered(std::string_view key) {
  return key == "terms" || key == "rpki_caches" || key == "via" || key == "prepend" ||
         key.ends_with("_policy");
}

std::string label_of(const Json& item) {
  if (!item.is_object()) return item.dump();
  for (const char* key : {"name", "address", "prefix"}) {
    if (item.contains(key)) return item.at(key).get<std::string>();
  }
  return "";
}

// A list, and where each item is in it. If the items cannot be told apart, their places are their labels.
struct List {
  List(const Json& json, bool by_place) : items(json) {
    for (size_t i = 0; i < items.size(); ++i) {
      labels.push_back(by_place ? std::to_string(i) : label_of(items[i]));
      places[labels.back()] = i;
    }
  }

  [[nodiscard]] bool is_labelled() const { return places.size() == labels.size() && !places.contains(""); }
  [[nodiscard]] const Json& at(const std::string& label) const {
    return places.contains(label) ? items[places.at(label)] : kNothing;
  }
  [[nodiscard]] Labels shared_with(const List& other) const {
    Labels shared = labels;
    std::erase_if(shared, [&](const std::string& label) { return !other.places.contains(label); });
    return shared;
  }

  const Json& items;
  Labels labels;
  std::map<std::string, size_t> places;
};

class Differ {
 public:
  void compare(const std::string& path, const Json& before, const Json& after) {
    if (before == after) return;
    // A key such as `bfd` may be an object on one side and a truth value on the other.
    if (!before.is_null() && !after.is_null() && before.is_structured() != after.is_structured()) {
      compare(path, before, kNothing);
      return compare(path, kNothing, after);
    }
    const Json& either = before.is_null() ? after : before;
    if (either.is_object()) return compare_objects(path, before, after);
    if (either.is_array()) return compare_lists(path, before, after);
    const auto shown = [&](const Json& value) {
      return !value.is_null() && path.ends_with("_password") ? Json(kRedacted) : value;
    };
    found.push_back({path, shown(before), shown(after)});
  }

  std::vector<Difference> found;

 private:
  void compare_objects(const std::string& path, const Json& before, const Json& after) {
    const auto presence = [](const Json& side) { return side.is_null() ? kNothing : Json::object(); };
    const bool has_no_keys = before.empty() && after.empty();
    if (before.is_null() != after.is_null() && (has_no_keys || is_switch(last_key(path))))
      found.push_back({path, presence(before), presence(after)});
    std::set<std::string> keys;
    for (const Json* side : {&before, &after}) {
      for (auto item = side->begin(); item != side->end(); ++item) keys.insert(item.key());
    }
    for (const std::string& key : keys) {
      compare(path.empty() ? key : path + "." + key, before.contains(key) ? before.at(key) : kNothing,
              after.contains(key) ? after.at(key) : kNothing);
    }
  }

  void compare_lists(const std::string& path, const Json& before, const Json& after) {
    // An empty list is printed only where it overrides something, such as a template's.
    const auto if_empty = [](const Json& side) { return side.empty() ? side : kNothing; };
    if (if_empty(before) != if_empty(after)) found.push_back({path, if_empty(before), if_empty(after)});
    const List old_list(before, false);
    const List new_list(after, false);
    if (!old_list.is_labelled() || !new_list.is_labelled())
      return compare_items(path, {before, true}, {after, true});
    compare_items(path, old_list, new_list);
    const bool reordered = old_list.shared_with(new_list) != new_list.shared_with(old_list);
    const bool inserted =
        is_ordered(last_key(path)) && !before.empty() && new_list.shared_with(old_list) != new_list.labels;
    if (!reordered && !inserted) return;
    const bool plain = !after.front().is_object();
    found.push_back(
        {path + " (order)", plain ? before : Json(old_list.labels), plain ? after : Json(new_list.labels)});
  }

  void compare_items(const std::string& path, const List& before, const List& after) {
    const auto compare_at = [&](const std::string& label) {
      const bool plain = !before.at(label).is_object() && !after.at(label).is_object();
      compare(plain ? path : fmt::format("{}[{}]", path, label), before.at(label), after.at(label));
    };
    std::ranges::for_each(before.labels, compare_at);
    for (const std::string& label : after.labels) {
      if (!before.places.contains(label)) compare_at(label);
    }
  }
};

std::vector<Difference> differences(const auto* before, const auto* after) {
  Differ differ;
  differ.compare("", before ? to_json(*before) : Json(), after ? to_json(*after) : Json());
  return std::move(differ.found);
}

}  // namespace

std::vector<Difference> diff(const Customer* before, const Customer* after) {
  return differences(before, after);
}
std::vector<Difference> diff(const Site* before, const Site* after) { return differences(before, after); }

}  // namespace perch::config
