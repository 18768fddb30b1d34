#include "routing/render_cache.h"

#include <atomic>

#include "base/random.h"

namespace perch::routing {
namespace {

constexpr size_t kSlots = 4096;

// RFC 4360, 5: subtype 3, of whichever type.
bool is_site_of_origin(ExtendedCommunity community) { return (raw(community) >> 48 & 0xff) == 3; }

}  // namespace

struct RenderCache::Slots {
  std::vector<Rendering> renderings{kSlots};
  Buffer scratch;
};

uint64_t RenderCache::new_owner() {
  static std::atomic<uint64_t> last = 0;
  return mix(++last);
}

RenderCache::Slots& RenderCache::slots() {
  thread_local Slots slots;
  return slots;
}

// Paths that arrive together have consecutive serials, so they never evict one another.
RenderCache::Rendering& RenderCache::slot_for(uint32_t serial, const Stretch& stretch) const {
  return slots().renderings[(serial + stretch.digest + owner_) % kSlots];
}

void RenderCache::prefetch(const Paths& paths, const Stretch& stretch, PathId path) const {
  const auto* slot = reinterpret_cast<const char*>(&slot_for(paths.serial(path), stretch));
  for (size_t offset = 0; offset < sizeof(Rendering); offset += 64) prefetch_line(slot + offset);
}

RenderCache::Rendering& RenderCache::find(const Lookup& lookup) {
  const uint32_t serial = lookup.paths.serial(lookup.path);
  Rendering& slot = slot_for(serial, lookup.stretch);
  if (slot.serial == serial && slot.owner == owner_ && slot.view == lookup.stretch.digest &&
      slot.family == lookup.family) {
    lookup.spent += slot.cost;
    return slot;
  }

  const Policy& policy = lookup.stretch.view->policy;
  Attributes attributes = lookup.paths.imported(lookup.path);
  slot.owner = owner_;
  slot.view = lookup.stretch.digest;
  slot.serial = serial;
  slot.cost = static_cast<uint32_t>(policy.route_cost(lookup.paths.imported_weight(lookup.path)));
  lookup.spent += slot.cost;
  slot.family = lookup.family;
  slot.narrowed =
      policy.narrow(lookup.family, attributes, {}, {}, lookup.paths.source_of(lookup.path).protocol);
  slot.depends_on_prefix = policy.depends_on_prefix(slot.narrowed);
  slot.sites_of_origin.clear();
  std::ranges::copy_if(attributes.extended_communities, std::back_inserter(slot.sites_of_origin),
                       is_site_of_origin);
  slot.rendered_for.clear();
  if (!slot.depends_on_prefix && policy.accepts(slot.narrowed))
    render(lookup, attributes, slot.narrowed, slot);
  return slot;
}

void RenderCache::render(const Lookup& lookup, Attributes& attributes, const Policy::Terms& matched,
                         Rendering& into) {
  const ExportView& view = *lookup.stretch.view;
  const Protocol learned_by = lookup.paths.source_of(lookup.path).protocol;
  Buffer& scratch = slots().scratch;
  scratch.clear();
  lookup.render(view.rewrite, {lookup.family, learned_by, attributes, view.policy.edit(matched, attributes)},
                scratch);
  into.bytes.assign(scratch.begin(), scratch.end());
  into.rendered_for = matched;
}

Bytes RenderCache::attributes(const Lookup& lookup, const Prefix& prefix) {
  Rendering& slot = find(lookup);
  if (!slot.depends_on_prefix) return attributes(lookup, slot, slot.narrowed);
  lookup.spent += lookup.stretch.view->policy.prefix_cost();
  return attributes(lookup, slot, lookup.stretch.view->policy.decide(slot.narrowed, prefix));
}

std::optional<Bytes> RenderCache::attributes_of_all(const Lookup& lookup, Bytes prefixes) {
  Rendering& slot = find(lookup);
  if (!slot.depends_on_prefix) return attributes(lookup, slot, slot.narrowed);
  std::optional<Policy::Terms> first;
  bool alike = true;
  const Cost prefix_cost = lookup.stretch.view->policy.prefix_cost();
  for_each_packed(lookup.family, prefixes, [&](const Prefix& prefix) {
    lookup.spent += prefix_cost;
    Policy::Terms matched = lookup.stretch.view->policy.decide(slot.narrowed, prefix);
    if (first) {
      alike &= matched == *first;
    } else {
      first = std::move(matched);
    }
  });
  return alike ? std::optional(attributes(lookup, slot, *first)) : std::nullopt;
}

Bytes RenderCache::attributes(const Lookup& lookup, Rendering& slot, const Policy::Terms& matched) {
  const ExportView& view = *lookup.stretch.view;
  if (view.site_of_origin && std::ranges::count(slot.sites_of_origin, *view.site_of_origin) > 0) return {};
  if (!slot.depends_on_prefix) return slot.rendered_for.empty() ? Bytes() : Bytes(slot.bytes);
  if (!view.policy.accepts(matched)) return {};
  if (matched != slot.rendered_for) {
    Attributes attributes = lookup.paths.imported(lookup.path);
    render(lookup, attributes, matched, slot);
  }
  return slot.bytes;
}

Bytes RenderCache::originated_default(const ExportView& view, Family family, Renderer render) {
  Attributes attributes;
  Buffer& scratch = slots().scratch;
  scratch.clear();
  render(view.rewrite, {family, Protocol::static_route, attributes, {}}, scratch);
  return scratch;
}

}  // namespace perch::routing
