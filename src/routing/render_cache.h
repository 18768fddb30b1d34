#pragma once

#include "routing/paths.h"
#include "routing/peer.h"

namespace perch::routing {

// What a view makes of a path, worked out once for all the peers that have that view.
//
// It holds no references and is only ever a shortcut, so a copy with a cold cache behaves the same. The
// slots belong to the thread, and are shared by its tables: when each had its own while it was busy, they
// left the heap full of holes.
class RenderCache {
 public:
  struct Lookup {
    const Paths& paths;
    const Stretch& stretch;
    PathId path;
    Family family;
    Renderer render;
    Cost& spent;  // charged as for a miss, as the cache differs from copy to copy
  };

  // Empty if the route is not sent. Lasts until the next call.
  Bytes attributes(const Lookup& lookup, const Prefix& prefix);
  // The same for packed prefixes; nothing unless the same terms match them all.
  std::optional<Bytes> attributes_of_all(const Lookup& lookup, Bytes prefixes);
  Bytes originated_default(const ExportView& view, Family family, Renderer render);

  void prefetch(const Paths& paths, const Stretch& stretch, PathId path) const;

  void clear() { owner_ = new_owner(); }

 private:
  struct Rendering {
    uint64_t owner = 0;
    uint64_t view = 0;
    uint32_t serial = 0;
    uint32_t cost = 0;
    Family family = Family::ipv4;
    bool depends_on_prefix = false;
    Policy::Terms narrowed;
    absl::InlinedVector<ExtendedCommunity, 2> sites_of_origin;
    Policy::Terms rendered_for;  // the terms that matched; none until one has accepted
    absl::InlinedVector<uint8_t, 96> bytes;
  };

  struct Slots;

  static uint64_t new_owner();
  static Slots& slots();
  [[nodiscard]] Rendering& slot_for(uint32_t serial, const Stretch& stretch) const;
  Rendering& find(const Lookup& lookup);
  Bytes attributes(const Lookup& lookup, Rendering& slot, const Policy::Terms& matched);
  void render(const Lookup& lookup, Attributes& attributes, const Policy::Terms& matched, Rendering& into);

  uint64_t owner_ = new_owner();
};

}  // namespace perch::routing
