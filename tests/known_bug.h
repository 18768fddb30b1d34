#pragma once

#include <optional>
#include <string>
#include <utility>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace perch {

// Marks a test as expected to fail, until the bug with that id in journal/README.md is fixed. Declare it
// first:
//
//   const KnownBug bug("K4");
//
// The test still runs, but its failures are caught. If it has none it fails, so that no mark outlives its
// bug.
class KnownBug {
 public:
  // `applies` tells the failing cases of a test with parameters from its controls.
  explicit KnownBug(std::string id, bool applies = true) : id_(std::move(id)) {
    if (applies) catcher_.emplace(&results_);
  }
  KnownBug(const KnownBug&) = delete;
  KnownBug& operator=(const KnownBug&) = delete;

  ~KnownBug() {
    if (!catcher_) return;
    catcher_.reset();
    for (int i = 0; i < results_.size(); ++i) {
      if (!results_.GetTestPartResult(i).failed()) continue;
      testing::Test::RecordProperty("known_bug", id_);  // scripts/test counts these
      testing::Test::RecordProperty("expected_failure", results_.GetTestPartResult(i).summary());
      return;
    }
    ADD_FAILURE() << "This test is marked with the known bug " << id_ << ", but it passes. Remove the mark.";
  }

 private:
  std::string id_;
  testing::TestPartResultArray results_;
  std::optional<testing::ScopedFakeTestPartResultReporter> catcher_;
};

}  // namespace perch
