// Follows print.cc, which writes what is measured here.

#include "config/size.h"

#include "config/chains.h"
#include "config/schema.h"

namespace perch::config {
namespace {

// Its id and its own route target, in the backup's lists.
constexpr Size kBookkeeping{40, 2 * kNodeWeight + 40};

// Each part is counted with the comma or colon that follows it.
class Ruler {
 public:
  template <class Special = void, class T>
  void add(const T& value) {
    if constexpr (kIsOptional<T>) {
      value ? add<Special>(*value) : add_scalar(false);
    } else if constexpr (kIsList<T>) {
      size += {value.empty() ? 3u : 2u, kNodeWeight};
      for (const auto& item : value) add<Special>(item);
    } else if constexpr (std::same_as<T, Communities>) {
      add_communities(value);
    } else if constexpr (std::same_as<Special, ChainForm>) {
      const std::vector<std::string_view> names =
          is_chain(value) ? policies_in(value) : std::vector<std::string_view>();
      names.empty() ? add_scalar(value) : add(std::vector<std::string>(names.begin(), names.end()));
    } else if constexpr (HasSchema<T>) {
      add_struct(value);
    } else {
      add_scalar(FormOf<T, Special>::print(value));
    }
  }

  Size size = kBookkeeping;

 private:
  void add_communities(const Communities& communities) {
    size += {3, kNodeWeight};
    for (const std::string& community : to_strings(communities)) add_scalar(community);
  }

  template <class T>
  void add_struct(const T& value) {
    size += {3, kMapWeight};
    for_each_key<T>([&]<class K>(const K& key) {
      if (!is_printed(value, key)) return;
      size += {key.name.size() + 3, kNodeWeight + key.name.size()};
      add<typename K::Form>(value.*key.member);
    });
  }

  void add_scalar(const std::string& text) {
    size += {text.size() + 3, kNodeWeight + text.size()};
    for (const unsigned char c : text) size.bytes += c < ' ' ? 5 : c == '"' || c == '\\' ? 1 : 0;  // escapes
  }
  void add_scalar(uint64_t number) { add_word(fmt::format_int(number).size()); }
  void add_scalar(bool truth) { add_word(truth ? 4 : 5); }
  void add_word(uint64_t length) { size += {length + 1, kNodeWeight + length}; }
};

}  // namespace

Size size_in_backup(const Customer& customer) {
  Ruler ruler;
  ruler.add(customer);
  return ruler.size;
}

Size size_in_backup(const Shared& shared) {
  Ruler ruler;
  ruler.add(shared);
  return ruler.size;
}

}  // namespace perch::config
