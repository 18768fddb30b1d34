#pragma once

// Who may use the API. A client makes its own token and stores only its hash, so creating one is as safe to
// repeat as any other change, and no controller ever holds a token for longer than a request.
//
// A revoked token's hash is kept, and goes into backups, so that no controller's file can bring it back. When
// etcd has lost writes nobody can tell which tokens those revoked, so a new era suspends them all, but for
// the one that the leader's file names.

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

  [[nodiscard]] Result<Principal> authenticate(std::string_view token) const;

  // `customer` is the one that the request is about, if any.
  [[nodiscard]] bool allows(const Principal& caller, Access needed, const std::string& customer) const;

  Result<> create(const std::string& hash, const TokenRecord& token);

  // Whether there was one.
  Result<bool> revoke(const std::string& name);

  // Ends a suspension. Null if there is no such token.
  const TokenRecord* reinstate(const std::string& name);

  [[nodiscard]] bool is_suspended(const TokenRecord& token) const { return token.era != cell_.era.number; }
  [[nodiscard]] bool is_revoked(const std::string& name) const;
  [[nodiscard]] bool is_in_node_file(const std::string& name) const;

  // For a backup, and from one.
  [[nodiscard]] std::vector<std::string> revoked_hashes() const;
  [[nodiscard]] static bool are_hashes(const std::vector<std::string>& hashes);
  void revoke_hashes(const std::vector<std::string>& hashes);

  // By hash, revoked ones too.
  [[nodiscard]] const std::map<std::string, TokenRecord>& all() const { return records_; }

 private:
  using Records = std::map<std::string, TokenRecord>;

  Records::iterator find_live(const std::string& name);
  [[nodiscard]] bool is_working_admin(const TokenRecord& token) const;
  [[nodiscard]] ptrdiff_t working_admins() const;
  void vouch_for(Records::iterator token);
  void end(Records::iterator token);

  Cell& cell_;
  std::string admin_hash_;
  Records records_;
};

}  // namespace perch::controller
