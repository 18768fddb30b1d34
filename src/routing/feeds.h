#pragma once

// The first feed of a table that is too large for one pull.
//
// A sweep goes in the order of prefixes, and so sends each set of attributes many times over. A feed goes
// through the buckets of a FeedOrder instead, which all peers share. A change is not left to wait for it: the
// peer is sent that at once, and the prefix is noted as *early*. So the peer has been fed a prefix if that is
// early, or if the feed has passed the bucket of its path. Of any other it holds nothing, whatever its view.

#include <map>

#include "routing/feed_order.h"

namespace perch::routing {

struct TableState;

struct Feed {
  struct Place {
    uint32_t bucket = 0;
    Prefix prefix;

    auto operator<=>(const Place&) const = default;
  };

  Place next;
  PrefixMap early;  // its values are those of a backlog, with no path
};

struct Feeds {
  std::map<PeerId, Feed> of;  // the peers that are feeding, or whose `early` is yet to be freed
  std::optional<Prefix> gathered = Prefix{};  // nothing once the order is whole; a copy's may be further on
  uint32_t steps_to_shed = 0;
  FeedOrder order;
};

// Null unless the peer is being fed.
Feed* feed_of(TableState& table, PeerId peer);

Feed& begin_feed(TableState& table, PeerId peer);
void end_feed(TableState& table, PeerId peer);

// Adds a slice to the order. True if it was whole already.
bool gather(TableState& table);

bool has_fed(const TableState& table, const Feed& feed, const Prefix& prefix, PathId path);

// The peer is about to be told that the prefix has gone from one path to the other. Returns the first if it
// has been fed that, and otherwise no path.
PathId overtake_feed(TableState& table, PeerId peer, const Prefix& prefix, PathId before, PathId after);

// Frees a slice of what ended feeds have left, and sets `untidy` if there may be more.
void tidy_feeds(TableState& table);

}  // namespace perch::routing
