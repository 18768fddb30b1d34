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
    // An empty object, such as `bfd: {}`, has no key to show that it has come or gone.
    if (either.is_object() && !(before.empty() && after.empty())) return compare_objects(path, before, after);
    if (either.is_array()) return compare_lists(path, before, after);
    const auto shown = [&](const Json& value) {
      return !value.is_null() && path.ends_with("_password") ? Json(kRedacted) : value;
    };
    found.push_back({path, shown(before), shown(after)});
  }

  std::vector<Difference> found;

 private:
  void compare_objects(const std::string& path, const Json& before, const Json& after) {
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
    const List old_list(before, false);
    const List new_list(after, false);
    if (!old_list.is_labelled() || !new_list.is_labelled())
      return compare_items(path, {before, true}, {after, true});
    compare_items(path, old_list, new_list);
    // The first term that matches decides, so where a new one goes matters too.
    const bool reordered = old_list.shared_with(new_list) != new_list.shared_with(old_list);
    const bool new_term =
        path.ends_with("terms") && !before.empty() && new_list.shared_with(old_list) != new_list.labels;
    if (!reordered && !new_term) return;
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
