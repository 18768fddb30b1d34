#include "controller/api/tokens.h"

#include <charconv>

#include "security/token.h"

namespace perch::controller {
namespace {

constexpr std::array<std::string_view, 3> kAccessNames{"customer", "operator", "admin"};
constexpr size_t kMaxRecords = 100'000;  // revoked ones too
constexpr char kFirstName[] = "admin";
constexpr char kNoSuchToken[] = "this site has no such token; it may have been revoked";
constexpr char kNoAdmin[] =
    ". No admin token works now: put the hash of a new one in each controller's admin_token_sha256, and "
    "restart "
    "them";

constexpr size_t kMostTold = 32;  // in each Lead: so many of the latest, and as many of the others in turn
constexpr size_t kFingerprintDigits = 16;
constexpr Duration kNodesCallWithin = 3s;

uint64_t fingerprint_of(std::string_view hash) {
  uint64_t fingerprint = 0;
  std::from_chars(hash.data(), hash.data() + std::min(hash.size(), kFingerprintDigits), fingerprint, 16);
  return fingerprint;
}

// Any admin's may be in a controller's file by the next restart. A backup does not say whose a hash was.
bool may_be_an_admins(const TokenRecord& token) {
  return token.holder.access == Access::admin || token.holder.name.empty();
}

// A node lists them in order.
bool says_revoked(const proto::Hello& hello, const std::string& hash) {
  const auto& said = hello.revoked_tokens();
  return std::binary_search(said.begin(), said.end(), fingerprint_of(hash));
}

}  // namespace

std::string_view name_of(Access access) { return kAccessNames.at(raw(access)); }

std::optional<Access> parse_access(std::string_view name) {
  const auto* const found = std::ranges::find(kAccessNames, name);
  if (found == kAccessNames.end()) return std::nullopt;
  return static_cast<Access>(found - kAccessNames.begin());
}

Tokens::Tokens(Cell& cell, const Stored& stored, const std::string& admin_hash,
               const std::vector<const proto::Hello*>& hellos)
    : cell_(cell),
      admin_hash_(admin_hash),
      records_(stored.tokens),
      listening_since_(cell.fleet.listening_time(cell.now())) {
  if (admin_hash.empty()) return;
  for (const auto& [hash, token] : records_) {
    if (token.revoked && may_be_an_admins(token)) told_.push_back(fingerprint_of(hash));
  }
  for (const proto::Hello* hello : hellos) take_revocations(*hello);
  if (const auto named = records_.find(admin_hash); named == records_.end()) {
    if (const auto earlier = find_live(kFirstName); earlier != records_.end()) end(earlier);
    vouch_for(records_.emplace(admin_hash, TokenRecord{{kFirstName, Access::admin}}).first);
  } else if (!named->second.revoked && is_suspended(named->second)) {
    vouch_for(named);
  }
}

Result<Principal> Tokens::authenticate(std::string_view token) const {
  if (admin_hash_.empty()) return Principal{"anonymous", Access::admin};
  const auto found = records_.find(security::hash_token(token));
  if (found == records_.end()) return fail("{}", kNoSuchToken);
  const TokenRecord& record = found->second;
  if (!record.revoked && !is_suspended(record)) return record.holder;
  const char* advice = record.holder.access == Access::admin && working_admins() == 0 ? kNoAdmin : "";
  if (record.revoked) return fail("{}{}", kNoSuchToken, advice);
  return fail(
      "token {0} is suspended, since the site has lost writes that may have revoked it; an admin can run "
      "`perch token reinstate {0}`{1}",
      record.holder.name, advice);
}

// By id, so that a new customer with an old one's name is not open to the old one's token.
bool Tokens::allows(const Principal& caller, Access needed, const std::string& customer) const {
  if (caller.access != Access::customer) return caller.access >= needed;
  const Customer* asked = cell_.find(customer);
  return needed == Access::customer && asked != nullptr && asked->id == caller.customer;
}

Tokens::Records::iterator Tokens::find_live(const std::string& name) {
  return std::ranges::find_if(
      records_, [&](const auto& entry) { return !entry.second.revoked && entry.second.holder.name == name; });
}

Result<> Tokens::create(const std::string& hash, const TokenRecord& token) {
  if (const auto same = records_.find(hash); same != records_.end()) {
    if (same->second.revoked || same->second.holder != token.holder)
      return fail("that token has been used before");
    if (is_suspended(same->second)) vouch_for(same);
    return Ok{};
  }
  if (find_live(token.holder.name) != records_.end())
    return fail("there is a token {0} already; choose another name, or run: perch token revoke {0}",
                token.holder.name);
  if (records_.size() >= kMaxRecords) return fail("a site can have {} tokens, revoked ones too", kMaxRecords);
  vouch_for(records_.emplace(hash, token).first);
  return Ok{};
}

Result<bool> Tokens::revoke(const std::string& name) {
  const auto token = find_live(name);
  if (token == records_.end()) return false;
  if (is_working_admin(token->second) && working_admins() == 1)
    return fail("{} is the last admin token; create another first", name);
  end(token);
  return true;
}

const TokenRecord* Tokens::reinstate(const std::string& name) {
  const auto token = find_live(name);
  if (token == records_.end()) return nullptr;
  vouch_for(token);
  return &token->second;
}

bool Tokens::is_revoked(const std::string& name) const {
  return !admin_hash_.empty() && std::ranges::none_of(records_, [&](const auto& entry) {
    return !entry.second.revoked && entry.second.holder.name == name;
  });
}

bool Tokens::is_in_node_file(const std::string& name) const {
  const auto named = records_.find(admin_hash_);
  return named != records_.end() && !named->second.revoked && named->second.holder.name == name;
}

std::vector<std::string> Tokens::revoked_hashes() const {
  std::vector<std::string> hashes;
  for (const auto& [hash, token] : records_) {
    if (token.revoked) hashes.push_back(hash);
  }
  return hashes;
}

bool Tokens::are_hashes(const std::vector<std::string>& hashes) {
  return std::ranges::all_of(hashes, security::is_token_hash);
}

// Even the last admin's: it works only because the site has forgotten that it was revoked.
void Tokens::revoke_hashes(const std::vector<std::string>& hashes) {
  for (const std::string& hash : hashes) {
    if (records_.size() >= kMaxRecords && !records_.contains(hash)) continue;
    mark_revoked(records_.try_emplace(hash).first);
  }
}

void Tokens::tell_of_revocations(proto::Lead& lead, size_t turn) const {
  const size_t others = told_.size() - std::min(told_.size(), kMostTold);
  for (size_t i = others; i < told_.size(); ++i) lead.add_revoked_tokens(told_[i]);
  for (size_t i = 0; i < std::min(others, kMostTold); ++i)
    lead.add_revoked_tokens(told_[(turn * kMostTold + i) % others]);
}

// Any other token is suspended if its revocation can have been lost.
void Tokens::take_revocations(const proto::Hello& hello) {
  if (!admin_hash_.empty() && says_revoked(hello, admin_hash_))
    mark_revoked(records_.try_emplace(admin_hash_, TokenRecord{{kFirstName, Access::admin}}).first);
}

bool Tokens::awaits_nodes() const {
  return !admin_hash_.empty() && cell_.era.is_gathering &&
         cell_.fleet.listening_time(cell_.now()) < listening_since_ + kNodesCallWithin &&
         std::ranges::any_of(cell_.fleet.nodes(), [](const auto& entry) { return !entry.second.up; });
}

void Tokens::mark_revoked(Records::iterator token) {
  if (std::exchange(token->second.revoked, true)) return;
  cell_.ledger.put(keys::token(token->first), token->second);
  if (token->first != admin_hash_ && !may_be_an_admins(token->second)) return;
  cell_.ledger.then([this, fingerprint = fingerprint_of(token->first)](Outcome outcome) {
    if (outcome != Outcome::committed) return;
    told_.push_back(fingerprint);
    has_news_ = true;
  });
}

bool Tokens::is_working_admin(const TokenRecord& token) const {
  return token.holder.access == Access::admin && !token.revoked && !is_suspended(token);
}

ptrdiff_t Tokens::working_admins() const {
  return std::ranges::count_if(records_,
                               [this](const auto& entry) { return is_working_admin(entry.second); });
}

void Tokens::vouch_for(Records::iterator token) {
  token->second.era = cell_.era.number;
  cell_.ledger.put(keys::token(token->first), token->second);
}

// Once half of the room is taken, only those are remembered that a controller's file is likely to name.
void Tokens::end(Records::iterator token) {
  ended_.insert(token->second.holder.name);
  if (records_.size() < kMaxRecords / 2 || token->second.holder.access == Access::admin ||
      token->first == admin_hash_)
    return mark_revoked(token);
  cell_.ledger.erase(keys::token(token->first));
  records_.erase(token);
}

}  // namespace perch::controller
