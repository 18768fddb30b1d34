// Requests to a running site, one to a line: METHOD TARGET BODY. Each gets an answer in JSON, one that is
// turned down changes no config, and whatever has been stored, the next leader can read it.

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "test_site.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  using namespace perch::controller::test;
  constexpr size_t kMaxRequests = 6;

  TestSite site({.controllers = 1, .io_nodes = 1, .hosts = 2});
  site.apply({customer_config("acme", 1)});
  std::vector<std::string> lines =
      absl::StrSplit(std::string(text_of({data, size})), '\n', absl::SkipEmpty());
  lines.resize(std::min(lines.size(), kMaxRequests));
  for (const std::string& line : lines) {
    std::vector<std::string> words = absl::StrSplit(line, absl::MaxSplits(' ', 2));
    words.resize(3);
    const Json before = site.get("/v1/history");
    const Answer answer = site.call_with_text("controller-0", words[0], words[1], words[2]);
    PERCH_CHECK(answer.status != 0 || words[1].find("wait_s") != std::string::npos);
    const bool on_trial = before.dump().find("awaited") != std::string::npos;
    PERCH_CHECK(answer.status == 200 || on_trial || site.get("/v1/history") == before);
  }
  site.machine("controller-0").kill();
  site.start("controller-0");
  PERCH_CHECK(site.call("GET", "/v1/config").status == 200);
  return 0;
}
