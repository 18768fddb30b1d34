#include "controller/api/patch_claim.h"

namespace perch::controller {
namespace {

// After the holder's name. No token can have the result for its own.
constexpr std::string_view kRevoked = " (revoked)";

}  // namespace

PatchClaim::PatchClaim(Cell& cell, const Stored& stored, ProcessOf process_of)
    : cell_(cell),
      holder_(stored.patch),
      process_of_(std::move(process_of)),
      targets_(stored.patch_targets),
      lapses_at_(cell.now() + kLapse) {}

Result<> PatchClaim::take(const PatchRecord& claimant) {
  if (holder_ && holder_->id != claimant.id) {
    if (const std::string* node = awaited_node(); node && !holder_->by.ends_with(kRevoked)) {
      return fail(
          "{0} is patching this site ({1}), and its command may yet restart {2}; if that patch has stopped, "
          "resume it, restart {2} yourself, fence or replace it if it is dead, or revoke the token {0}",
          holder_->by, holder_->note, *node);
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
  heard_at_ = cell_.now();
  lapses_at_ = cell_.now() + kLapse;
  return Ok{};
}

Result<> PatchClaim::announce_commands(const std::string& id, const std::vector<std::string>& nodes) {
  if (const Result<> held = renew(id); !held) return held;
  for (const std::string& node : nodes) targets_[node] = process_of_(node).value_or(Incarnation{});
  cell_.ledger.put(keys::kPatchTargets, targets_);
  return Ok{};
}

bool PatchClaim::give_back(const std::string& id, bool force) {
  if (!holder_ || holder_->id != id) return false;
  // Unlike the other nodes, a controller has no drain that would tell the next patch not to count on it.
  for (const auto& target : targets_) {
    if (!force && is_controller(target.first) && is_awaited(target)) return false;
  }
  end("has ended");
  return true;
}

Result<> PatchClaim::may_undrain(const std::string& node) const {
  if (!holder_ || !targets_.contains(node)) return Ok{};
  return fail(
      "{0} is patching this site ({1}), and its command may yet restart {2}; wait until {2} is patched, or "
      "if "
      "that patch has stopped, resume it, or restart {2} yourself and wait {3} s",
      holder_->by, holder_->note, node, kLapse / 1s);
}

void PatchClaim::release(const std::string& node) {
  if (targets_.erase(node) != 0) cell_.ledger.put(keys::kPatchTargets, targets_);
}

// The claim of a patch that has died may never lapse. One that lives renews it every 3 s.
bool PatchClaim::is_at_work() const { return holder_ && cell_.now() < heard_at_ + kLapse / 3; }

std::set<std::string> PatchClaim::left_drained() const {
  std::set<std::string> nodes;
  if (is_at_work()) return nodes;
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.drain == DrainMark::for_patch && !node.is_solo()) nodes.insert(name);
  }
  return nodes;
}

bool PatchClaim::is_awaited(const PatchTargets::value_type& target) const {
  const std::optional<Incarnation> process = process_of_(target.first);
  return !process || (*process == target.second && *process != Incarnation{});
}

const std::string* PatchClaim::awaited_node() const {
  const auto found =
      std::ranges::find_if(targets_, [this](const auto& target) { return is_awaited(target); });
  return found == targets_.end() ? nullptr : &found->first;
}

void PatchClaim::tick(Tokens& tokens) {
  const size_t ended = std::erase_if(
      targets_, [this](const auto& target) { return is_controller(target.first) && !is_awaited(target); });
  if (ended != 0) cell_.ledger.put(keys::kPatchTargets, targets_);
  // A token that has been revoked holds nothing, even if a new one takes its name.
  if (const auto names = tokens.take_ended(); holder_ && names.contains(holder_->by)) {
    holder_->by += kRevoked;
    cell_.ledger.put(keys::kPatch, *holder_);
  }
  if (holder_ && awaited_node() && !tokens.is_revoked(holder_->by)) lapses_at_ = cell_.now() + kLapse;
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
