#pragma once

// Where the customers are, for a client that follows them closely: after the first answer it is sent only
// those that have changed. Changes are found when somebody asks, so a site that nobody watches pays nothing.

#include "controller/api/responses.h"
#include "controller/site/cell.h"

namespace perch::controller {

struct Whereabouts {
  std::string name;
  std::string_view state;
  bool is_protected = false;
  bool is_protected_as_site_allows = false;
  bool shadow_in_step = false;
  Epoch epoch{};
  std::string gate, owner, shadow, standby;
  std::vector<std::string> holders;

  bool operator==(const Whereabouts&) const = default;
};

class Placements {
 public:
  explicit Placements(uint64_t generation) : generation_(generation) {}

  // Has all of them if the cursor is empty or another leader's, or if a customer has been deleted since.
  Response since(const Cell& cell, const std::string& cursor);

 private:
  struct Entry {
    Whereabouts whereabouts;
    uint64_t changed_in = 0;
    Time rests_since = kNever;  // at the last look
  };

  void look(const Cell& cell);
  [[nodiscard]] uint64_t look_named_by(const std::string& cursor) const;

  uint64_t generation_;
  uint64_t looks_ = 0;
  uint64_t deleted_in_ = 0;
  std::map<CustomerId, Entry> entries_;
};

}  // namespace perch::controller
