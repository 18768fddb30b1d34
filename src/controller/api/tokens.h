#pragma once

// Who may use the API. A client makes its own token and stores only its hash, so creating one is as safe to
// repeat as any other change, and no controller ever holds a token for longer than a request.

#include "controller/api/api.h"
#include "controller/site/cell.h"

namespace perch::controller {

std::string_view name_of(Access access);
std::optional<Access> parse_access(std::string_view name);

class Tokens {
 public:
  // `admin_hash` is from node.yaml. If the site has never seen it, it becomes the token "admin". If it is
  // empty, the site is insecure and everybody is an admin.
  Tokens(Cell& cell, const Stored& stored, const std::string& admin_hash);

  [[nodiscard]] std::optional<Principal> authenticate(std::string_view token) const;

  // `customer` is the one that the request is about, if any.
  [[nodiscard]] bool allows(const Principal& caller, Access needed, const std::string& customer) const;

  Result<> create(const std::string& hash, const TokenRecord& token);

  // Whether there was one.
  Result<bool> revoke(const std::string& name);

  // By hash, revoked ones too.
  [[nodiscard]] const std::map<std::string, TokenRecord>& all() const { return records_; }

 private:
  using Records = std::map<std::string, TokenRecord>;

  Records::iterator find_live(const std::string& name);
  void end(Records::iterator token);

  Cell& cell_;
  bool required_;
  Records records_;
};

}  // namespace perch::controller
