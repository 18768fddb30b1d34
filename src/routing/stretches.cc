#include "routing/stretches.h"

#include "routing/digest.h"

namespace perch::routing {
namespace {

uint64_t rendering_digest(const ExportView& view) { return digest_of(std::pair(view.policy, view.rewrite)); }

ByFamily<uint8_t> length_limits(const Outbound& out) {
  ByFamily<uint8_t> limits;
  for (const Stretch& stretch : out.stretches) {
    for (const Family family : kFamilies) {
      limits[family] = std::max(limits[family], length_limit(*stretch.view, family));
    }
  }
  return limits;
}

void add(ByFamily<bool>& families, ByFamily<bool> more) {
  for (const Family family : kFamilies) families[family] |= more[family];
}

void put_in_front(Outbound& out, Stretch due) {
  auto& stretches = out.stretches;
  // A sweep that has not moved yet has left no mark.
  if (out.sweeping() && stretches[1].start == Prefix{}) stretches.erase(stretches.begin());
  const ByFamily<bool> resend = std::exchange(due.resend, {});
  for (Stretch& stretch : stretches) add(stretch.resend, resend);
  stretches.insert(stretches.begin(), std::move(due));
  out.length_limit = length_limits(out);
}

}  // namespace

uint8_t length_limit(const ExportView& view, Family family) {
  return view.families[family] ? view.policy.length_limit(family) : 0;
}

void start_sweep(Outbound& out, Shared<ExportView> view, ByFamily<bool> resend) {
  if (!out.active()) out.stretches.push_back({.digest = rendering_digest({})});  // the peer holds nothing
  const uint64_t digest = rendering_digest(*view);
  put_in_front(out, {{}, resend, std::move(view), digest});
}

const Shared<ExportView>& latest_view(const Outbound& out) { return out.stretches.front().view; }

void advance_sweep(Outbound& out, const std::optional<Prefix>& end) {
  auto& stretches = out.stretches;
  if (end && (stretches.size() == 2 || *end < stretches[2].start)) {
    stretches[1].start = *end;
    return;
  }
  stretches.erase(stretches.begin() + 1);
  stretches.shrink_to_fit();
  out.length_limit = length_limits(out);
}

bool is_well_formed(const Outbound& out) {
  const auto& stretches = out.stretches;
  const auto is_sound = [](const Stretch& stretch) { return stretch.start == stretch.start.network(); };
  return std::ranges::all_of(stretches, is_sound) &&
         (stretches.empty() || stretches.front().start == Prefix{}) &&
         std::ranges::is_sorted(stretches, {}, &Stretch::start) && out.length_limit == length_limits(out);
}

void finish_loading(Outbound& out) {
  if (const auto waiting = std::exchange(out.waiting, nullptr); waiting && out.active())
    put_in_front(out, std::move(*waiting));
  for (Stretch& stretch : out.stretches) stretch.digest = rendering_digest(*stretch.view);
}

}  // namespace perch::routing
