#include "controller/api/patch_claim.h"

namespace perch::controller {

PatchClaim::PatchClaim(Cell& cell, const Stored& stored, ProcessOf process_of)
    : cell_(cell),
      holder_(stored.patch),
      process_of_(std::move(process_of)),
      targets_(stored.patch_targets),
      lapses_at_(cell.now() + kLapse) {}

Result<> PatchClaim::take(const PatchRecord& claimant) {
  if (holder_ && holder_->id != claimant.id) {
    if (!targets_.empty()) {
      return fail(
          "{0} is patching this site ({1}), and its command may yet restart {2}; if that patch has died, "
          "resume it, restart {2} yourself, or revoke the token {0}",
          holder_->by, holder_->note, targets_.begin()->first);
    }
    return fail("{} is patching this site ({}); if that patch has died, its claim lapses in {:.0f} s",
                holder_->by, holder_->note, to_seconds(left()));
  }
  if (!holder_)
    cell_.log({.kind = "patch", .message = fmt::format("{} begins ({})", claimant.by, claimant.note)});
  holder_ = claimant;
  cell_.ledger.put(keys::kPatch, claimant);
  return renew(claimant.id);
}

Result<> PatchClaim::renew(const std::string& id) {
  if (!holder_ || holder_->id != id) return fail("this patch's claim on the site has lapsed");
  lapses_at_ = cell_.now() + kLapse;
  return Ok{};
}

Result<> PatchClaim::announce_commands(const std::string& id, const std::vector<std::string>& nodes) {
  if (const Result<> held = renew(id); !held) return held;
  for (const std::string& node : nodes) targets_[node] = process_of_(node).value_or(Incarnation{});
  cell_.ledger.put(keys::kPatchTargets, targets_);
  return Ok{};
}

bool PatchClaim::give_back(const std::string& id) {
  if (!holder_ || holder_->id != id) return false;
  end("has ended");
  return true;
}

void PatchClaim::tick(const Tokens& tokens) {
  const size_t ended = std::erase_if(targets_, [this](const auto& target) {
    const std::optional<Incarnation> process = process_of_(target.first);
    return process && (*process != target.second || *process == Incarnation{});
  });
  if (ended != 0) cell_.ledger.put(keys::kPatchTargets, targets_);
  // A token that has been revoked holds nothing.
  if (holder_ && !targets_.empty() && !tokens.is_revoked(holder_->by)) lapses_at_ = cell_.now() + kLapse;
  if (holder_ && left() <= 0s) end("has fallen silent, and its claim lapses");
}

void PatchClaim::end(std::string_view how) {
  cell_.log({.kind = "patch", .message = fmt::format("the patch by {} {}", holder_->by, how)});
  holder_.reset();
  targets_.clear();
  cell_.ledger.erase(keys::kPatch);
  cell_.ledger.erase(keys::kPatchTargets);
}

}  // namespace perch::controller
