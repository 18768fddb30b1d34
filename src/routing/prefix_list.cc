#include "routing/prefix_list.h"

#include "routing/digest.h"
#include "routing/interned.h"

namespace perch::routing {

PrefixList::Compiled::Compiled(Buffer archived, const config::PrefixList& list)
    : name(list.name), set(list.prefixes), source(std::move(archived)) {
  source.shrink_to_fit();
}

PrefixList::PrefixList(const config::PrefixList& list) {
  Buffer archived = save(list);
  digest_ = XXH3_64bits(archived.data(), archived.size());
  compiled_ = interned<Compiled>(std::move(archived), digest_, list);
}

size_t PrefixList::allocated_bytes() const {
  return allocated_size(sizeof(Compiled) + 16) + set().allocated_bytes() +
         allocated_size_of(compiled_->source);
}

PrefixListsByName index_by_name(std::span<const PrefixList> lists) {
  PrefixListsByName index(lists.size());
  for (const PrefixList& list : lists) index.emplace(list.name(), &list);
  return index;
}

}  // namespace perch::routing
