#include "controller/api/patch_claim.h"

namespace perch::controller {

PatchClaim::PatchClaim(Cell& cell, const Stored& stored)
    : cell_(cell), holder_(stored.patch), lapses_at_(cell.now() + kLapse) {}

Result<> PatchClaim::take(const PatchRecord& claimant) {
  if (holder_ && holder_->id != claimant.id) {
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

bool PatchClaim::give_back(const std::string& id) {
  if (!holder_ || holder_->id != id) return false;
  end("has ended");
  return true;
}

void PatchClaim::tick() {
  if (holder_ && left() <= 0s) end("has fallen silent, and its claim lapses");
}

void PatchClaim::end(std::string_view how) {
  cell_.log({.kind = "patch", .message = fmt::format("the patch by {} {}", holder_->by, how)});
  holder_.reset();
  cell_.ledger.erase(keys::kPatch);
}

}  // namespace perch::controller
