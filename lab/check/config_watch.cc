#include "lab/check/config_watch.h"

namespace perch::lab {

void ConfigWatch::acknowledged(Time now, ConfigVersion version) {
  acknowledged_ = std::max(acknowledged_, version);
  recorder_.note_even_if_flooding(customer_, now, [](Figures& figures) { ++figures.config_acked; });
  if (version > in_effect_) awaited_.push_back({version, now});
}

bool ConfigWatch::on_announced(Time now, PeerIndex number, ConfigVersion version, bool exact) {
  Reflector& reflector = reflectors_[number];
  bool explained = changing(reflector) && version <= requested_;
  exact = exact && version <= requested_;
  auto marker = std::ranges::find(reflector.markers, version, &Marker::version);
  if (reflector.newest > version && (marker == reflector.markers.end() || marker->stale)) {
    on_regression(now, *reflector.newest, version);
    explained = false;
  }
  if (marker == reflector.markers.end()) marker = reflector.markers.emplace(marker);
  *marker = {version, exact};
  if (version > in_effect_ && version <= requested_) announced_.insert(version);
  if (!exact) return explained;
  reflector.newest = std::max(reflector.newest.value_or(0), version);
  on_effect(now, version);
  return explained;
}

bool ConfigWatch::on_withdrawn(PeerIndex number, ConfigVersion version) {
  return std::erase_if(reflectors_[number].markers, [&](const Marker& m) { return m.version == version; }) !=
             0 &&
         version < requested_;
}

// A version replaces all those before it. The verdict decides whether they had time to be seen.
void ConfigWatch::on_effect(Time now, ConfigVersion version) {
  in_effect_ = std::max(in_effect_, version);
  for (size_t i = 0; i < awaited_.size() && awaited_[i].version < version; ++i) {
    // Its owner ran it, though a large table's new policy had not yet reached the marker.
    if (announced_.contains(awaited_[i].version)) continue;
    const Time replaced = i + 1 < awaited_.size() ? awaited_[i + 1].since : now;
    recorder_.skipped_change(customer_, awaited_[i].version, awaited_[i].since, replaced);
  }
  announced_.erase(announced_.begin(), announced_.upper_bound(version));
  std::erase_if(awaited_, [&](const Awaited& change) {
    if (change.version > version) return false;
    recorder_.note(customer_, change.since, [&](Figures& figures) {
      figures.config_delay_max = std::max(figures.config_delay_max, now - change.since);
    });
    return true;
  });
}

void ConfigWatch::on_regression(Time now, ConfigVersion from, ConfigVersion to) {
  const ConfigVersion newest = std::min(from, acknowledged_);
  const ConfigVersion counted = std::max(to, undone_);
  if (newest <= counted) return;
  undone_ = newest;
  recorder_.incident(
      Incident::Kind::config_lost, customer_, now,
      [&] { return fmt::format("config version {} was in effect, and then version {} again", from, to); },
      newest - counted);
}

void ConfigWatch::mark_stale(PeerIndex reflector) {
  for (Marker& marker : reflectors_[reflector].markers) marker.stale = true;
}

uint32_t ConfigWatch::flush(PeerIndex reflector, bool stale_only) {
  uint32_t current = 0;
  std::erase_if(reflectors_[reflector].markers, [&](const Marker& marker) {
    if (stale_only && !marker.stale) return false;
    current += marker.version >= requested_;
    return true;
  });
  return current;
}

uint32_t ConfigWatch::held(PeerIndex reflector, bool stale_only) const {
  return static_cast<uint32_t>(std::ranges::count_if(
      reflectors_[reflector].markers, [&](const Marker& m) { return m.stale || !stale_only; }));
}

bool ConfigWatch::whole(PeerIndex number) const {
  const Reflector& reflector = reflectors_[number];
  const bool between_versions = reflector.newest && reflector.newest < requested_;
  return held(number, true) == 0 &&
         (between_versions || std::ranges::any_of(reflector.markers, &Marker::exact));
}

uint32_t ConfigWatch::differences(PeerIndex reflector) const {
  const auto& markers = reflectors_[reflector].markers;
  const bool has_right_one = std::ranges::any_of(
      markers, [&](const Marker& m) { return m.exact && !m.stale && m.version >= acknowledged_; });
  const auto size = static_cast<uint32_t>(markers.size());
  return has_right_one ? size - 1 : std::max(size, 1u);
}

void ConfigWatch::finish(Time now) {
  for (const Awaited& change : awaited_) {
    recorder_.incident(Incident::Kind::config_lost, customer_, change.since, [&] {
      return fmt::format(
          "config version {} was acknowledged, and {:.1f} s later version {} is still in effect",
          change.version, to_seconds(now - change.since), in_effect_);
    });
  }
  awaited_.clear();
}

}  // namespace perch::lab
