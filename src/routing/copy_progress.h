#pragma once

// What a table notes for a copy that is under way, so that its sender can send again what has changed.

#include <map>

#include "routing/prefix_map.h"
#include "routing/route.h"

namespace perch::routing {

// Names one of the maps that are copied piecemeal: the routes, a peer's backlog, or its early prefixes.
struct MapName {
  PeerId peer = kNoPeer;
  bool early = false;

  auto operator<=>(const MapName&) const = default;
};
inline constexpr MapName kRoutes;

// How far a copy has got with each map.
class CopyProgress {
 public:
  struct Map {
    std::optional<Prefix> next = Prefix{};  // nothing once the walk has ended
    PrefixMap changed;                      // since they were sent
  };

  Map& operator[](MapName name) { return maps_[name]; }
  [[nodiscard]] bool has_begun(MapName name) const { return maps_.contains(name); }
  void note(MapName name, const Prefix& prefix, bool existed, bool exists);
  void note_attributes(size_t bytes);  // of an announcement, whose prefixes are noted too

  // Each change runs up a debt of more bytes than it takes to send, and chunks pay it off.
  [[nodiscard]] bool is_in_debt() const;
  void pay(size_t bytes) { debt_bytes_ -= std::min(debt_bytes_, bytes); }

  // What was sent has changed in a way that cannot be sent again.
  void spoil() { is_spoiled_ = true; }
  [[nodiscard]] bool is_spoiled() const { return is_spoiled_; }

  // What the sender holds, for the table to count.
  [[nodiscard]] size_t allocated_bytes() const { return names_bytes_ + changed_bytes_; }
  void set_names_bytes(size_t bytes) { names_bytes_ = bytes; }
  void on_resent(Map& map, const Prefix& prefix);

 private:
  std::map<MapName, Map> maps_;
  size_t names_bytes_ = 0;
  size_t changed_bytes_ = 0;
  size_t debt_bytes_ = 0;
  bool is_spoiled_ = false;
};

}  // namespace perch::routing
