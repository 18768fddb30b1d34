#pragma once

#include <optional>
#include <string>
#include <utility>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace perch {

// Marks a test as expected to fail, until the bug with that id in journal/README.md is fixed. Declare it
// first, with a regular expression for the bug's symptom:
//
//   const KnownBug bug("K4", "sessions were reset");
//
// The test still runs. Failures whose message has the symptom are excused, and any other fails the test. A
// test without the symptom fails too, so that no mark outlives its bug.
class KnownBug {
 public:
  // `applies` tells the failing cases of a test with parameters from its controls.
  KnownBug(std::string id, std::string symptom, bool applies = true)
      : id_(std::move(id)), symptom_(std::move(symptom)) {
    if (applies) catcher_.emplace(&results_);
  }
  KnownBug(const KnownBug&) = delete;
  KnownBug& operator=(const KnownBug&) = delete;

  ~KnownBug() {
    if (!catcher_) return;
    catcher_.reset();
    bool has_symptom = false;
    for (int i = 0; i < results_.size(); ++i) {
      const testing::TestPartResult& result = results_.GetTestPartResult(i);
      if (!result.failed()) continue;
      if (testing::Value(result.summary(), testing::ContainsRegex(symptom_))) {
        has_symptom = true;
      } else {
        ADD_FAILURE_AT(result.file_name(), result.line_number())
            << "This is not the symptom of " << id_ << ":\n"
            << result.summary();
      }
    }
    if (has_symptom) {
      testing::Test::RecordProperty("known_bug", id_);  // scripts/test counts these
    } else {
      ADD_FAILURE() << "This test does not show the known bug " << id_
                    << ". If that is fixed, remove the mark.";
    }
  }

 private:
  std::string id_;
  std::string symptom_;
  testing::TestPartResultArray results_;
  std::optional<testing::ScopedFakeTestPartResultReporter> catcher_;
};

}  // namespace perch
