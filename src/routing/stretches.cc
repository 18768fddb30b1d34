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

void start_waiting_sweep(Outbound& out) {
  auto& stretches = out.stretches;
  if (out.waiting && stretches.size() < Outbound::kMostStretches) {
    // A sweep that has not moved yet has left no mark.
    if (out.sweeping() && stretches[1].start == Prefix{}) stretches.erase(stretches.begin());
    for (Stretch& stretch : stretches) add(stretch.resend, out.waiting->resend);
    out.waiting->resend = {};
    stretches.insert(stretches.begin(), std::move(*std::exchange(out.waiting, nullptr)));
  }
  out.length_limit = length_limits(out);
}

}  // namespace

uint8_t length_limit(const ExportView& view, Family family) {
  return view.families[family] ? view.policy.length_limit(family) : 0;
}

void start_sweep(Outbound& out, Shared<ExportView> view, ByFamily<bool> resend) {
  if (!out.active()) out.stretches.push_back({.digest = rendering_digest({})});  // the peer holds nothing
  if (out.waiting) add(resend, out.waiting->resend);
  const uint64_t digest = rendering_digest(*view);
  out.waiting = std::make_unique<Stretch>(Stretch{{}, resend, std::move(view), digest});
  start_waiting_sweep(out);
}

const Shared<ExportView>& latest_view(const Outbound& out) {
  return out.waiting ? out.waiting->view : out.stretches.front().view;
}

void advance_sweep(Outbound& out, const std::optional<Prefix>& end) {
  auto& stretches = out.stretches;
  if (end && (stretches.size() == 2 || *end < stretches[2].start)) {
    stretches[1].start = *end;
    return;
  }
  stretches.erase(stretches.begin() + 1);
  stretches.shrink_to_fit();
  start_waiting_sweep(out);
}

bool is_well_formed(const Outbound& out) {
  const auto& stretches = out.stretches;
  const auto is_sound = [](const Stretch& stretch) { return stretch.start == stretch.start.network(); };
  if (out.waiting && !(out.sweeping() && is_sound(*out.waiting) && out.waiting->start == Prefix{}))
    return false;
  return stretches.size() <= Outbound::kMostStretches && std::ranges::all_of(stretches, is_sound) &&
         (stretches.empty() || stretches.front().start == Prefix{}) &&
         std::ranges::is_sorted(stretches, {}, &Stretch::start) && out.length_limit == length_limits(out);
}

void renew_digests(Outbound& out) {
  for (Stretch& stretch : out.stretches) stretch.digest = rendering_digest(*stretch.view);
  if (out.waiting) out.waiting->digest = rendering_digest(*out.waiting->view);
}

}  // namespace perch::routing
