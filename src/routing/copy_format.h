#pragma once

// The stream that copies a table: a series of records, none of which spans two chunks.
//
// The sender first walks the pools of attributes, paths and lists in the order in which they lie in memory,
// so that neither end waits for it. It then walks the routes and each backlog in order. A prefix that changes
// behind a walk is noted, once, and sent again as it is by then. The log follows, and last the ledger, in the
// chunk that leaves nothing unsent.
//
// Pool ids stay at home. Whatever a record points to is defined before its first use and given a *name*,
// counted from 1 for each kind. A name is written as its distance back from the newest, plus one; zero is
// nothing. Next hops, merits and best paths are not sent, as the receiver derives them.
//
// A record starts with a number. If it is odd, the record is an item of the selected map: the number is
// name << 2 | flag << 1 | 1, and a prefix follows. In the routes, the flag says that the name is a list's,
// and no name removes the prefix. In a backlog, the flag says that the prefix is present. Otherwise it is a
// Record << 1.
//
// A structure within a record has tagged fields, so that it can pass between releases.

#include <tuple>

#include "base/prefix_codec.h"
#include "routing/state.h"

namespace perch::routing {

enum class Record : uint8_t {
  // Definitions: the name that is reused, or nothing for a new one, and then the value.
  source,
  attributes,
  edit,
  path,
  list,

  select,       // a peer, for its backlog; or none, for the routes
  log_begin,    // earlier changes are gone
  change,       // the next in the log
  forget,       // up to so many more of the oldest names of each kind will not be used again
  prefix_list,  // its digest, and a config::PrefixList
  policy,       // its digest, its terms, and the digests of the lists that they name
  ledger,       // the Ledger, and two sums to check the rest by

  // Only if there are feeds.
  select_early,  // a peer
  gather,        // add a slice of your routes to your FeedOrder
  feeds,         // FeedsRecord; the ledger follows
};

struct FeedsRecord {
  std::map<PeerId, Feed::Place> feeding;
  std::optional<Prefix> gathered = Prefix{};
  uint32_t steps_to_shed = 0;
};

// The receiver holds a reference for each name. Dropping them in slices keeps the last step short.
inline constexpr uint32_t kForgetSlice = 4096;

template <template <class> class Names>
using NamesOfEachKind =
    std::tuple<Names<SourceId>, Names<AttributesId>, Names<EditId>, Names<PathId>, Names<ListId>>;

}  // namespace perch::routing
