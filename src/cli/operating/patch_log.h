#pragma once

#include <cstdio>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "cli/operating/patch_report.h"

namespace perch::cli {

// How far `perch patch` has taken each node. A line is appended for each step, so it can stop anywhere.
// For any number of threads.
class PatchLog {
 public:
  enum class Stage : uint8_t { untouched, taken, command_succeeded, done };

  struct Entry {
    Stage stage = Stage::untouched;
    std::string incarnation;   // that the command was to end, unless it was seen to fail
    bool was_drained = false;  // by somebody else, so it stays so
    std::string command{};     // the id of one that was begun, and may outlive us
  };

  // Throws a Failure if the file exists without `resume`, or the other way round, or if another patch has it.
  PatchLog(std::string file, bool resume);

  // Of a patch that may be running, or may have been killed.
  static std::vector<PatchReport> reports_in(const std::string& file);

  // The nodes that such a patch has done, as site and name.
  static std::set<std::pair<std::string, std::string>> nodes_done_in(const std::string& file);

  [[nodiscard]] Entry find(const std::string& site, const std::string& node) const;
  void record(const std::string& site, const std::string& node, const Entry& entry);

  [[nodiscard]] std::optional<PatchReport> find_report(const std::string& site) const;
  void record(const PatchReport& report);  // writes only if it has changed

  // The site's patch is over, so the next begins with every node untouched.
  void forget(const std::string& site);

  // Whether a command has succeeded in the site, and its node has not been seen to return.
  [[nodiscard]] bool awaits_restart(const std::string& site) const;

  // Another site than these, in which a node has been taken, and whose patch is not finished.
  [[nodiscard]] std::optional<std::string> unfinished_site_beside(const std::set<std::string>& sites) const;

  // The same only for patches that the log's lock keeps apart, so --resume can take over a dead one's claims.
  [[nodiscard]] std::string id() const;

  [[nodiscard]] bool has_touched_a_node() const;
  void remove() const;

 private:
  explicit PatchLog(std::string file) : file_(std::move(file)), stream_(nullptr, std::fclose) {}

  size_t read();  // returns the size of a last line that was cut short
  void append(const std::string& line);

  std::string file_;
  std::string nonce_;  // a new file often gets the inode of one that was deleted
  std::unique_ptr<FILE, int (*)(FILE*)> stream_;
  int write_error_ = 0;
  mutable std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Entry> entries_;
  std::map<std::string, PatchReport> reports_;
};

}  // namespace perch::cli
