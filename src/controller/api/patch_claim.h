#pragma once

// Lets one `perch patch` at a time work in a site. Two would each take away as much as the site can spare.
//
// The claim is stored, so it outlives a leader. Its renewals are not: a new leader gives it its full time
// again.
//
// Nothing can stop a command that a patch is about to start, however late. So the claim does not lapse while
// a process runs that such a command is to end. A host or I/O node stays drained even after that, until the
// patch is through with it: something else may have restarted it while the command was still at work.

#include "controller/api/tokens.h"
#include "controller/site/cell.h"

namespace perch::controller {

class PatchClaim {
 public:
  static constexpr Duration kLapse = 30s;

  // A node's process: nobody if that is gone, and nothing if it is not known.
  using ProcessOf = std::function<std::optional<Incarnation>(const std::string& node)>;

  PatchClaim(Cell& cell, const Stored& stored, ProcessOf process_of);

  // Each fails, or does nothing, if the claim is another's.
  Result<> take(const PatchRecord& claimant);
  Result<> renew(const std::string& id);
  Result<> announce_commands(const std::string& id, const std::vector<std::string>& nodes);
  bool give_back(const std::string& id, bool force);  // only by force while a controller may yet restart

  // Fails from the announcement of a node's command until release(), or the end of the claim.
  Result<> may_undrain(const std::string& node) const;
  void release(const std::string& node);

  void tick(Tokens& tokens);

  // Whether there is a holder, and it has been heard lately.
  [[nodiscard]] bool is_at_work() const;

  // The nodes that a patch has drained, if none is at work to bring them back.
  [[nodiscard]] std::set<std::string> left_drained() const;

  [[nodiscard]] const std::optional<PatchRecord>& holder() const { return holder_; }
  [[nodiscard]] Duration left() const { return lapses_at_ - cell_.now(); }

 private:
  [[nodiscard]] bool is_awaited(const PatchTargets::value_type& target) const;
  [[nodiscard]] bool is_controller(const std::string& node) const { return !cell_.fleet.find(node); }
  [[nodiscard]] const std::string* awaited_node() const;
  void end(std::string_view how);

  Cell& cell_;
  std::optional<PatchRecord> holder_;
  ProcessOf process_of_;
  PatchTargets targets_;
  Time lapses_at_;
  Time heard_at_ = cell_.now();  // from the holder
};

}  // namespace perch::controller
