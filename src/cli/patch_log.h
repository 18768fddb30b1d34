#pragma once

#include <cstdio>
#include <map>
#include <memory>
#include <string>

namespace perch::cli {

// How far `perch patch` has taken each node. A line is appended for each step, so it can stop anywhere.
class PatchLog {
 public:
  enum class Stage : uint8_t { untouched, taken, command_succeeded, done };

  struct Entry {
    Stage stage = Stage::untouched;
    std::string incarnation;   // that the command was to end
    bool was_drained = false;  // by somebody else, so it stays so
  };

  // Throws a Failure if the file exists without `resume`, or the other way round, or if another patch has it.
  PatchLog(std::string file, bool resume);

  [[nodiscard]] Entry find(const std::string& site, const std::string& node) const;
  void record(const std::string& site, const std::string& node, const Entry& entry);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  void remove() const;

 private:
  std::string file_;
  std::unique_ptr<FILE, int (*)(FILE*)> stream_;
  std::map<std::pair<std::string, std::string>, Entry> entries_;
};

}  // namespace perch::cli
