#pragma once

// All that a table's prefixes point to, each thing kept once.
//
//   Entry --> PathList --> Path --> Source, PackedAttributes, Edit
//     `--> HopsRef: a Source's next hop, or a list's several Hops
//
// An entry with one path skips the list. A path keeps the attributes as received and the edit that import
// made to them, not the result: a policy makes few distinct edits, so routes before and after it cost one
// copy.

#include <variant>

#include <boost/mp11/algorithm.hpp>

#include "config/customer.h"
#include "routing/packed_attributes.h"
#include "routing/pool.h"
#include "routing/route.h"

namespace perch::routing {

enum class SourceId : uint32_t {};
enum class AttributesId : uint32_t {};
enum class EditId : uint32_t {};
enum class HopsId : uint32_t {};
enum class PathId : uint32_t {};
enum class ListId : uint32_t {};

inline constexpr PathId kNoPath{};

struct Source {
  PeerId peer = kNoPeer;
  Protocol protocol = Protocol::connected;
  bool forwarding_only = false;  // is offered to no peer
  IpAddress peer_address;
  uint32_t generation = 0;  // the peer's, when it sent the route
  Via via;
  uint8_t distance = 0;                     // of a static route
  bool needs_bfd = false;                   // likewise
  bool is_aggregate = false;                // a static route that aggregates.h turns on and off
  Shared<config::Communities> communities;  // of a static route

  // A static route that gives way to BGP.
  [[nodiscard]] bool is_floating() const { return distance > config::kEbgpDistance; }
  [[nodiscard]] PathName name() const { return {peer, via.rd}; }

  bool operator==(const Source&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const Source& s) {
    return H::combine(std::move(h), s.peer, s.generation, s.via.rd, s.via.next_hop, s.via.router_id,
                      s.via.cluster_list_length);
  }
};

struct Edit {
  config::Set set;

  bool operator==(const Edit&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const Edit& e) {
    const config::Communities& added = e.set.add_communities;
    for (const LargeCommunity& c : added.large) h = H::combine(std::move(h), c.global, c.first, c.second);
    for (const LargeCommunity& c : e.set.remove_communities.large)
      h = H::combine(std::move(h), c.global, c.first, c.second);
    return H::combine(std::move(h), e.set.local_pref, e.set.med, e.set.prepend, added.standard,
                      added.extended, e.set.remove_communities.standard, e.set.remove_communities.extended);
  }
};

struct Verdict {
  enum class Kind : uint8_t {
    accepted,
    blackholed,
    silent_next_hop,
    lost_next_hop,
    unreachable_next_hop,
    unusable,
    as_loop,
    inside_vpn,
    wrong_first_as,
    invalid_origin,
    dead_next_hop,
    bfd_down,
    rejected_by_term,
    no_term_accepts
  };

  Kind kind = Kind::accepted;
  config::Validity validity{};
  uint16_t term = 0;

  [[nodiscard]] bool has_dead_next_hop() const {
    return kind == Kind::dead_next_hop || kind == Kind::bfd_down;
  }
  [[nodiscard]] bool accepted() const { return kind <= Kind::silent_next_hop; }
  // Zero unless the path is held back or stands in; see border_pair.h. These have no Kinds of their own, so
  // that every release reads them.
  [[nodiscard]] uint16_t hold() const { return accepted() || kind == Kind::lost_next_hop ? term : 0; }
  static constexpr uint16_t kFirstStandInHold = 3 << 14;
  bool operator==(const Verdict&) const = default;
};

// In the source of a stand-in, so that a release which knows none filters it when it imports it anew. No
// other path by the backbone has this.
constexpr Unusable kStandInMark = Unusable::unresolved;

// What the choice of best path needs of the attributes, as imported.
struct Merit {
  uint32_t local_pref = 0;
  uint32_t med = 0;
  Asn neighbour = 0;
  uint16_t as_path_length = 0;
  Origin origin = Origin::igp;
  bool long_lived_stale = false;
};

Merit merit_of(const Attributes& received);

// Names next hops in four bytes. Zero is none.
class HopsRef {
 public:
  HopsRef() = default;
  explicit HopsRef(uint32_t bits) : bits_(bits) {}
  explicit HopsRef(SourceId one) : bits_(raw(one)) {}
  explicit HopsRef(HopsId several) : bits_(kNotASource | raw(several)) {}
  static HopsRef discard() { return HopsRef(kNotASource); }

  [[nodiscard]] uint32_t bits() const { return bits_; }
  [[nodiscard]] bool empty() const { return bits_ == 0; }
  [[nodiscard]] SourceId one() const { return SourceId{bits_ < kNotASource ? bits_ : 0}; }
  [[nodiscard]] HopsId several() const { return HopsId{bits_ < kNotASource ? 0 : bits_ - kNotASource}; }

 private:
  static constexpr uint32_t kNotASource = 1u << 31;
  uint32_t bits_ = 0;
};

struct Path {
  SourceId source{};
  AttributesId received{};
  EditId edit{};  // none if import changed nothing
  Verdict verdict;

  Merit merit;  // follows from the above

  [[nodiscard]] HopsRef hops() const {
    if (!verdict.accepted()) return {};
    return verdict.kind == Verdict::Kind::blackholed ? HopsRef::discard() : HopsRef(source);
  }

  bool operator==(const Path& o) const {
    return source == o.source && received == o.received && edit == o.edit && verdict == o.verdict;
  }
  template <class H>
  friend H AbslHashValue(H h, const Path& p) {
    return H::combine(std::move(h), uint64_t{raw(p.source)} << 32 | raw(p.received),
                      uint64_t{raw(p.edit)} << 32 | p.verdict.term);
  }
};

using PathIds = absl::InlinedVector<PathId, 4>;
using Hops = absl::InlinedVector<NextHop, 2>;

struct PathList {
  PathIds paths;  // two or more, by name
  uint8_t max_paths = 1;

  // These follow from the above.
  bool offers_own = false;              // the best is withheld, and `best_own` is offered in its place
  std::optional<bool> carries_targets;  // what Paths::carries_all() has found
  PathId best{};
  HopsRef hops;
  PathId best_own{};  // if the best leads to another PE: the offered or else the best of those that do not

  bool operator==(const PathList& o) const { return paths == o.paths && max_paths == o.max_paths; }
  template <class H>
  friend H AbslHashValue(H h, const PathList& l) {
    return H::combine(std::move(h), l.paths);
  }
};

// What the trie holds for a prefix: a path or a list, and beside it the next hops, so that forwarding reads
// neither. Zero is no entry.
class Entry {
 public:
  static constexpr uint64_t kForwards = 0xffffffff00000000;  // an entry with next hops has one of these bits

  Entry() = default;
  explicit Entry(uint64_t bits) : bits_(bits) {}
  Entry(PathId path, HopsRef hops) : bits_(uint64_t{hops.bits()} << 32 | raw(path)) {}
  Entry(ListId list, HopsRef hops) : bits_(uint64_t{hops.bits()} << 32 | kIsList | raw(list)) {}

  [[nodiscard]] uint64_t bits() const { return bits_; }
  [[nodiscard]] bool empty() const { return bits_ == 0; }
  [[nodiscard]] bool is_list() const { return (bits_ & kIsList) != 0; }
  [[nodiscard]] PathId path() const { return PathId{static_cast<uint32_t>(bits_)}; }
  [[nodiscard]] ListId list() const { return ListId{static_cast<uint32_t>(bits_ & (kIsList - 1))}; }
  [[nodiscard]] HopsRef hops() const { return HopsRef(static_cast<uint32_t>(bits_ >> 32)); }

  bool operator==(const Entry&) const = default;

 private:
  static constexpr uint64_t kIsList = uint64_t{1} << 31;
  uint64_t bits_ = 0;
};

class Paths;

// One reference, for as long as a call needs it. What a table stores for longer it retains and releases
// itself.
template <class Id>
class Held {
 public:
  Held() = default;
  Held(Paths& paths, Id adopted) : paths_(&paths), id_(adopted) {}
  Held(Held&& other) noexcept : paths_(std::exchange(other.paths_, nullptr)), id_(other.id_) {}
  Held& operator=(Held&& other) noexcept {
    std::swap(paths_, other.paths_);
    std::swap(id_, other.id_);
    return *this;
  }
  ~Held();

  Id operator*() const { return id_; }
  Id leak() && {
    paths_ = nullptr;
    return id_;
  }

 private:
  Paths* paths_ = nullptr;
  Id id_{};
};

// Hears of each value as it is freed, after which its id may come to mean another.
class FreeListener {
 public:
  using AnyId = std::variant<SourceId, AttributesId, EditId, HopsId, PathId, ListId>;

  virtual ~FreeListener() = default;
  virtual void on_freed(AnyId id) = 0;
};

class Paths {
  using Pools = std::tuple<Pool<SourceId, Source>, Pool<AttributesId, PackedAttributes>, Pool<EditId, Edit>,
                           Pool<HopsId, Hops>, Pool<PathId, Path>, Pool<ListId, PathList>>;
  using Ids = boost::mp11::mp_transform<boost::mp11::mp_first, Pools>;
  template <class Id>
  using PoolOf = boost::mp11::mp_at<Pools, boost::mp11::mp_find<Ids, Id>>;

  template <class Id>
  using ValueOf = boost::mp11::mp_second<PoolOf<Id>>;

 public:
  Held<SourceId> intern(const Source& source);
  Held<AttributesId> intern(PackedAttributes attributes);
  Held<EditId> intern(Edit edit);
  Held<PathId> intern(Path path, const Attributes& received);
  Held<PathId> intern(Path path, const Merit& as_received);
  Held<ListId> intern(PathList list);
  // The path itself if `hold` is zero. A stand-in keeps its verdict, and is none if that filters it.
  Held<PathId> held_back(PathId path, uint16_t hold);

  // For any number of paths, in the order of their names.
  Held<Entry> entry_of(PathIds paths, uint8_t max_paths);
  // Whether a list's choice is sure to stand without one path and with another; either may be kNoPath. If so,
  // entry_like() spares judging all of them again.
  [[nodiscard]] bool keeps_choice(ListId id, PathId removed, PathId added, uint8_t max_paths) const;
  Held<Entry> entry_like(ListId model, PathIds paths);
  [[nodiscard]] Entry entry_of(PathId path) const { return {path, (*this)[path].hops()}; }
  [[nodiscard]] Entry entry_of(ListId list) const { return {list, (*this)[list].hops}; }

  // References last until the next intern().
  template <class Id>
  const ValueOf<Id>& operator[](Id id) const {
    return pool<Id>()[id];
  }
  template <class Id>
  [[nodiscard]] uint32_t serial(Id id) const {
    return pool<Id>().serial(id);
  }
  template <class Id>
  [[nodiscard]] size_t highest_id() const {
    return pool<Id>().highest_id();
  }
  template <class Id>
  [[nodiscard]] bool contains(Id id) const {
    return pool<Id>().contains(id);
  }
  template <class Id>
  void prefetch_index(const ValueOf<Id>& value) {
    pool<Id>().prefetch_index(value);
  }
  template <class Id>
  void prefetch(Id id) const {
    if (id != Id{}) pool<Id>().prefetch(id);
  }

  // These two ignore an id that names nothing.
  template <class Id>
  void retain(Id id, uint32_t count = 1) {
    if (id != Id{}) pool<Id>().retain(id, count);
  }
  template <class Id>
  void release(Id id, uint32_t count = 1) {
    if (id == Id{}) return;
    pool<Id>().release(id, count, [this, id](const auto& value) {
      for (FreeListener* listener : listeners_) listener->on_freed(id);
      this->on_free(value);
    });
  }
  void retain(Entry entry) { entry.is_list() ? retain(entry.list()) : retain(entry.path()); }
  void release(Entry entry) { entry.is_list() ? release(entry.list()) : release(entry.path()); }

  template <class Id>
  Held<Id> hold(Id id) {
    retain(id);
    return {*this, id};
  }

  void for_each_path(Entry entry, auto&& action) const {
    if (entry.is_list()) {
      for (const PathId path : (*this)[entry.list()].paths) action(path);
    } else if (!entry.empty()) {
      action(entry.path());
    }
  }
  [[nodiscard]] PathIds paths_of(Entry entry) const;

  [[nodiscard]] const Source& source_of(PathId path) const { return (*this)[(*this)[path].source]; }
  [[nodiscard]] const config::Set& edit_of(PathId path) const;
  [[nodiscard]] Attributes received(PathId path) const;
  [[nodiscard]] Attributes imported(PathId path) const;
  [[nodiscard]] size_t imported_weight(PathId path) const;  // in bytes, for Policy::route_cost()

  [[nodiscard]] std::span<const NextHop> hops(HopsRef hops) const {
    static constexpr NextHop kDiscard;
    if (hops.one() != SourceId{}) return {&(*this)[hops.one()].via.next_hop, 1};
    if (hops.several() != HopsId{}) return (*this)[hops.several()];
    return {&kDiscard, hops.empty() ? 0u : 1u};
  }

  [[nodiscard]] bool leads_to_backbone(Entry entry) const {
    return !entry.hops().empty() && hops(entry.hops()).front().kind == NextHop::Kind::backbone;
  }

  // For an entry that does; see PathList.
  [[nodiscard]] bool offers_own(Entry entry) const {
    return entry.is_list() && (*this)[entry.list()].offers_own;
  }
  [[nodiscard]] HopsRef own_hops(Entry entry) const {
    const PathId own = entry.is_list() ? (*this)[entry.list()].best_own : kNoPath;
    return own != kNoPath ? (*this)[own].hops() : HopsRef();
  }

  // The path that peers are offered, if any.
  [[nodiscard]] PathId offer_of(Entry entry) const;

  // Makes every peer's paths `forwarding_only`. Their generations must all be over.
  void withhold_received();

  // Whether each of its next hops has given it all these targets. A list keeps the answer until other targets
  // are asked for, as packets ask.
  [[nodiscard]] bool carries_all(Entry entry, std::span<const ExtendedCommunity> targets);

  // No peer could tell the two apart.
  [[nodiscard]] bool same_offer(PathId a, PathId b) const;

  void add_listener(FreeListener& listener) { listeners_.push_back(&listener); }
  void remove_listener(FreeListener& listener) { std::erase(listeners_, &listener); }

  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }
  // The part of that which a reference to the path may be all that keeps.
  [[nodiscard]] uint64_t pinned_bytes(PathId path) const;
  // The sum of that for all of a peer's paths.
  [[nodiscard]] uint64_t bytes_of(PeerId peer) const {
    return raw(peer) < bytes_by_peer_.size() ? bytes_by_peer_[raw(peer)] : 0;
  }
  [[nodiscard]] uint64_t allocated_bytes() const;
  bool dismantle();

 private:
  template <class Id>
  PoolOf<Id>& pool() {
    return std::get<PoolOf<Id>>(pools_);
  }
  template <class Id>
  const PoolOf<Id>& pool() const {
    return std::get<PoolOf<Id>>(pools_);
  }

  template <class Id, class T>
  Held<Id> add(T value, auto&& complete);

  [[nodiscard]] uint64_t pinned_bytes(const Path& path) const;
  void count_for_peer(const Path& path, int sign);
  void uncount(const auto& value);
  void on_free(const Source& source);
  void on_free(const PackedAttributes& attributes);
  void on_free(const Edit& edit);
  void on_free(const Hops& hops);
  void on_free(const Path& path);
  void on_free(const PathList& list);

  Pools pools_;
  std::vector<FreeListener*> listeners_;
  uint64_t memory_bytes_ = 0;
  std::vector<uint64_t> bytes_by_peer_;
  std::vector<ExtendedCommunity> targets_;  // that the lists' `carries_targets` are about
  uint64_t heap_bytes_ = 0;                 // what the values point to
};

template <class Id>
Held<Id>::~Held() {
  if (paths_ != nullptr) paths_->release(id_);
}

}  // namespace perch::routing
