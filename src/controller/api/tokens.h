#pragma once

// Who may use the API. A client makes its own token and stores only its hash, so creating one is as safe to
// repeat as any other change, and no controller ever holds a token for longer than a request.
//
// A revoked token's hash is kept, and goes into backups, so that no controller's file can bring it back. When
// etcd has lost writes nobody can tell which tokens those revoked, so a new era suspends them all, but for
// the one that the leader's file names. Hosts and I/O nodes outlive etcd's disks, so they are told which
// admins' tokens are revoked, and say so in each Hello. They are told a fingerprint, the first 64 bits of the
// hash, and never that of a token that works. So a stolen node's key cannot revoke one.
//
// Each controller also notes, beside the file that names it, that the first token is revoked. A site that is
// left with no working admin token mints one on its leader. See journal/first-token.md.

#include "controller/api/api.h"
#include "controller/api/token_files.h"
#include "controller/site/cell.h"
#include "controller/site/options.h"

namespace perch::controller {

inline constexpr Duration kNodesCallWithin = 3s;  // of a leader's start

std::string_view name_of(Access access);
std::optional<Access> parse_access(std::string_view name);

// For a controller that follows: from its leader, and to it.
void note_if_first_token_is_revoked(const Options& options, const proto::Lead& lead);
void tell_if_first_token_is_revoked(const Options& options, proto::Hello& hello);

class Tokens {
 public:
  // If the site has never seen the token that node.yaml names, it becomes the token "admin". `hellos` are of
  // the nodes that are connected.
  Tokens(Cell& cell, const Stored& stored, const Options& options,
         const std::vector<const proto::Hello*>& hellos);

  // Brings in what the controller keeps outside etcd, if it keeps anything. Call it before any request is
  // served.
  void consult_files(const Options& options, const Stored& stored);

  [[nodiscard]] Result<Principal> authenticate(std::string_view token) const;

  // Whose it is or was, whether or not it works. Nameless if the site does not know.
  [[nodiscard]] Principal holder_of(std::string_view token) const;

  // Null if the site does not know it.
  [[nodiscard]] const TokenRecord* find(std::string_view token) const;

  // `customer` is the one that the request is about, if any.
  [[nodiscard]] bool allows(const Principal& caller, Access needed, const std::string& customer) const;

  Result<> create(const std::string& hash, const TokenRecord& token);

  // Whether there was one.
  Result<bool> revoke(const std::string& name);

  // As Catalog::RevokeTokens.
  std::set<CustomerId> revoke_those_of(const std::set<CustomerId>& customers, bool dry_run);

  // Ends a suspension. Null if there is no such token.
  const TokenRecord* reinstate(const std::string& name);

  [[nodiscard]] bool is_suspended(const TokenRecord& token) const { return token.era != cell_.era.number; }
  [[nodiscard]] bool has_expired(const TokenRecord& token) const;
  // The names of those that are in the last tenth of their lives, each with the seconds that it has left.
  [[nodiscard]] std::map<std::string, int64_t> expiring() const;
  [[nodiscard]] bool is_revoked(const std::string& name) const;
  [[nodiscard]] bool is_in_node_file(const std::string& name) const;

  // From a backup. Its tokens come back suspended, since later writes may have revoked them.
  void restore(const std::map<std::string, TokenRecord>& tokens);
  [[nodiscard]] static bool are_hashes(const std::vector<std::string>& hashes);
  void revoke_hashes(const std::vector<std::string>& hashes);

  // For the nodes, and from one.
  void tell_of_revocations(proto::Lead& lead, size_t turn) const;
  void take_revocations(const proto::Hello& hello);

  // Whether the nodes should be told at once. Asking clears it.
  bool take_news() { return std::exchange(has_news_, false); }

  // The names whose tokens have ended since the last call. Others may have them by now.
  std::set<std::string> take_ended() { return std::exchange(ended_, {}); }

  // Writes have been lost, and a node that may know of a revocation has not had time to call.
  [[nodiscard]] bool awaits_nodes() const;

  // The first token has just been let in, and a controller that may know better has not had time to call.
  [[nodiscard]] bool awaits_controllers() const;

  // By hash, revoked ones too.
  [[nodiscard]] const std::map<std::string, TokenRecord>& all() const { return records_; }

 private:
  using Records = std::map<std::string, TokenRecord>;

  Records::iterator find_live(const std::string& name);
  [[nodiscard]] bool is_working_admin(const TokenRecord& token) const;
  [[nodiscard]] ptrdiff_t lasting_admins() const;  // that work, and do not expire
  [[nodiscard]] bool may_yet_be_called() const;
  [[nodiscard]] std::string way_in() const;
  void admit_first_token();
  void mint_if_no_admin_works();
  void vouch_for(Records::iterator token);
  void end(Records::iterator token);
  void mark_revoked(Records::iterator token);

  Cell& cell_;
  std::function<int64_t()> wall_clock_;
  std::string admin_hash_;
  std::shared_ptr<TokenFiles> files_;
  bool is_insecure_ = false;               // everybody is an admin
  std::string controller_;                 // the leader's name
  bool has_admitted_first_token_ = false;  // under this leader
  std::set<std::string> awaited_controllers_;
  Records records_;
  std::set<std::string> ended_;
  std::vector<uint64_t> told_;  // the fingerprints of committed revocations
  bool has_news_ = false;
  Time listening_since_;  // in listening time
};

}  // namespace perch::controller
