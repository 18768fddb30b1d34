#pragma once

#include <memory>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "base/bytes.h"
#include "routing/prefix_set.h"

namespace perch::routing {

// A named prefix list, compiled once for all the policies that name it. Immutable and cheap to copy.
class PrefixList {
 public:
  PrefixList(const config::PrefixList& list);  // NOLINT(google-explicit-constructor)

  [[nodiscard]] const std::string& name() const { return compiled_->name; }
  [[nodiscard]] const PrefixSet& set() const { return compiled_->set; }
  [[nodiscard]] Bytes archived() const { return compiled_->source; }  // the config::PrefixList
  [[nodiscard]] uint64_t digest() const { return digest_; }
  [[nodiscard]] size_t allocated_bytes() const;
  bool operator==(const PrefixList& other) const { return compiled_ == other.compiled_; }

 private:
  struct Compiled {
    Compiled(Buffer archived, const config::PrefixList& list);

    std::string name;
    PrefixSet set;
    Buffer source;
  };

  std::shared_ptr<const Compiled> compiled_;
  uint64_t digest_ = 0;
};

// Points into the span that it was made from.
using PrefixListsByName = absl::flat_hash_map<std::string_view, const PrefixList*>;
PrefixListsByName index_by_name(std::span<const PrefixList> lists);

}  // namespace perch::routing
