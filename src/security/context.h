#pragma once

// The context file: the sites that a person works with, and what lets them in. It serves as the fleet file
// too.
//
//   sites:
//     - name: ams
//       api: [192.0.2.1, 192.0.2.2, "192.0.2.3:7480"]
//       ca: |
//         -----BEGIN CERTIFICATE----- ...
//       token: perch_...

#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/result.h"

namespace perch::security {

inline constexpr uint16_t kApiPort = 7480;

struct SiteContext {
  std::string name;
  std::vector<Endpoint> api;
  std::string ca;  // PEM. Empty only for a site marked `insecure: true`, which speaks plain HTTP
  std::string token;
  std::string revoked;  // the authority's revocation list, if it has one
  size_t left_out = 0;  // controllers of the file that a command line has taken out of `api`
};

// No error quotes the text, which holds secrets.
Result<std::vector<SiteContext>> parse_context(const std::string& text);
Result<std::vector<SiteContext>> read_context(const std::filesystem::path& file);

std::string print_context(const std::vector<SiteContext>& sites);

}  // namespace perch::security
