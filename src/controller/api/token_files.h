#pragma once

// What a controller keeps about tokens outside etcd. perchd implements it on files; see api/tokens.h.

#include <string>

#include "base/result.h"

namespace perch::controller {

class TokenFiles {
 public:
  virtual ~TokenFiles() = default;

  // Of the token that node.yaml names. The note outlives etcd's disks.
  [[nodiscard]] virtual bool is_first_token_revoked() const = 0;
  virtual void note_first_token_revoked() = 0;

  // Makes a token, leaves it where only this machine's administrator can read it, and returns its hash.
  virtual Result<std::string> mint() = 0;
};

}  // namespace perch::controller
