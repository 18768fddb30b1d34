#pragma once

// Which releases of etcd can be members of one cluster.

#include <filesystem>
#include <optional>

#include "base/result.h"

namespace perch::daemon::etcd {

struct Version {
  int major = 0;
  int minor = 0;

  auto operator<=>(const Version&) const = default;
};

// The first MAJOR.MINOR in the text.
std::optional<Version> parse_version(const std::string& text);

// Runs `program --version`.
Result<Version> version_of(const std::filesystem::path& program);

// A cluster runs at the version of its oldest member, and takes members of that minor release and the next.
Result<> check_can_join(Version own, Version oldest_other);

}  // namespace perch::daemon::etcd
