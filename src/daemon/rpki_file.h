#pragma once

// A host's RPKI data on its disk, so that a restart while the caches are down forgets none that is still
// good.

#include <filesystem>

#include "rpki/client.h"

namespace perch::daemon {

class RpkiFile {
 public:
  explicit RpkiFile(std::filesystem::path file) : file_(std::move(file)) {}

  // Unless it is missing or damaged, has expired, or came from none of these caches.
  void load(Time now, const std::vector<Endpoint>& caches, rpki::Client& client);
  // Writes the client's data if that has changed, or has been confirmed since.
  void follow(Time now, const std::vector<Endpoint>& caches, const rpki::Client& client);

 private:
  std::filesystem::path file_;
  Time expires_at_{};  // of what was last read or written
  bool has_failed_ = false;
};

}  // namespace perch::daemon
