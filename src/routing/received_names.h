#pragma once

// What the receiver of a copy keeps for each name that is not forgotten (copy_format.h).
//
// Paths lie in the order in which they were first named, and routes refer to them at random. To count each
// route in its path's references and its sources' tallies would wait for memory several times a route. So a
// name holds all that a route needs, and some references in advance. Its uses are booked when those run out,
// or when it is forgotten, which happens in order.

#include "routing/paths.h"
#include "routing/peer.h"

namespace perch::routing {

class Tallies {
 public:
  void add(const Paths& paths, Entry entry, Family family, int routes) {
    paths.for_each_path(entry, [&](PathId id) {
      const Path& path = paths[id];
      if (raw(path.source) >= by_source_.size()) by_source_.resize(raw(path.source) + 1);
      Tally& tally = by_source_[raw(path.source)][family];
      tally.received += routes;
      tally.accepted += path.verdict.accepted() ? routes : 0;
    });
  }

  [[nodiscard]] const std::vector<ByFamily<Tally>>& by_source() const { return by_source_; }

 private:
  std::vector<ByFamily<Tally>> by_source_;
};

template <class Id>
class Name {
 public:
  Name(Paths& /*paths*/, Id adopted) : id_(adopted) {}

  [[nodiscard]] Id id() const { return id_; }
  void forget(Paths& paths, Tallies& /*tallies*/) { paths.release(id_); }

 private:
  Id id_;
};

// So that no path has to unpack its attributes.
template <>
class Name<AttributesId> {
 public:
  Name(Paths& /*paths*/, AttributesId adopted, const Merit& merit) : id_(adopted), merit_(merit) {}

  [[nodiscard]] AttributesId id() const { return id_; }
  [[nodiscard]] const Merit& merit() const { return merit_; }
  void forget(Paths& paths, Tallies& /*tallies*/) { paths.release(id_); }

 private:
  AttributesId id_;
  Merit merit_;
};

template <class Id>
requires std::same_as<Id, PathId> || std::same_as<Id, ListId>
class Name<Id> {
 public:
  Name(Paths& paths, Id adopted) : id_(adopted), hops_(paths.entry_of(adopted).hops()) {
    paths.retain(id_, kAdvance);
  }

  [[nodiscard]] Id id() const { return id_; }

  // For a route, which now holds a reference.
  Entry use(Paths& paths, Tallies& tallies, Family family) {
    if (used() == kAdvance) {
      book(paths, tallies);
      paths.retain(id_, kAdvance);
    }
    ++uses_[family];
    return {id_, hops_};
  }

  void forget(Paths& paths, Tallies& tallies) {
    const uint32_t unused = kAdvance - used();
    book(paths, tallies);
    paths.release(id_, 1 + unused);
  }

 private:
  static constexpr uint32_t kAdvance = 64;

  [[nodiscard]] uint32_t used() const { return uses_.ipv4 + uses_.ipv6; }

  void book(const Paths& paths, Tallies& tallies) {
    for (const Family family : kFamilies) {
      if (uses_[family] != 0) tallies.add(paths, {id_, hops_}, family, std::exchange(uses_[family], 0));
    }
  }

  Id id_;
  HopsRef hops_;
  ByFamily<uint8_t> uses_;
};

template <class Id>
class ReceivedNames {
 public:
  // Null if there is no such name.
  Name<Id>* at(uint64_t distance) {
    return distance == 0 || distance > size_ - forgotten_ ? nullptr : &name(size_ - distance);
  }

  void add(const Name<Id>& name) {
    if (size_++ % kPageSize == 0) pages_.emplace_back().reserve(kPageSize);
    pages_.back().push_back(name);
  }

  void forget(Paths& paths, Tallies& tallies, size_t count) {
    for (; count > 0 && forgotten_ < size_; --count) name(forgotten_++).forget(paths, tallies);
  }

 private:
  static constexpr size_t kPageSize = 1024;

  Name<Id>& name(size_t index) { return pages_[index / kPageSize][index % kPageSize]; }

  std::vector<std::vector<Name<Id>>> pages_;  // so that names never move
  size_t size_ = 0;
  size_t forgotten_ = 0;
};

}  // namespace perch::routing
