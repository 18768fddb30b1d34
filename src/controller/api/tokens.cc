#include "controller/api/tokens.h"

#include "security/token.h"

namespace perch::controller {
namespace {

constexpr std::array<std::string_view, 3> kAccessNames{"customer", "operator", "admin"};
constexpr size_t kMaxTokens = 50'000;
constexpr char kFirstName[] = "admin";

}  // namespace

std::string_view name_of(Access access) { return kAccessNames.at(raw(access)); }

std::optional<Access> parse_access(std::string_view name) {
  const auto* const found = std::ranges::find(kAccessNames, name);
  if (found == kAccessNames.end()) return std::nullopt;
  return static_cast<Access>(found - kAccessNames.begin());
}

Tokens::Tokens(Cell& cell, const Stored& stored, const std::string& admin_hash)
    : cell_(cell), required_(!admin_hash.empty()), records_(stored.tokens) {
  if (!required_ || records_.contains(admin_hash)) return;
  if (const auto earlier = find_live(kFirstName); earlier != records_.end()) end(earlier);
  cell_.ledger.put(keys::token(admin_hash),
                   records_[admin_hash] = {.holder = {kFirstName, Access::admin}, .from_node_file = true});
}

std::optional<Principal> Tokens::authenticate(std::string_view token) const {
  if (!required_) return Principal{"anonymous", Access::admin};
  const auto found = records_.find(security::hash_token(token));
  if (found == records_.end() || found->second.revoked) return std::nullopt;
  return found->second.holder;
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
    return Ok{};
  }
  if (find_live(token.holder.name) != records_.end())
    return fail("there is a token {0} already; choose another name, or run: perch token revoke {0}",
                token.holder.name);
  if (records_.size() >= kMaxTokens) return fail("a site can have {} tokens", kMaxTokens);
  cell_.ledger.put(keys::token(hash), records_[hash] = token);
  return Ok{};
}

Result<bool> Tokens::revoke(const std::string& name) {
  const auto token = find_live(name);
  if (token == records_.end()) return false;
  const auto is_admin = [](const auto& entry) {
    return !entry.second.revoked && entry.second.holder.access == Access::admin;
  };
  if (is_admin(*token) && std::ranges::count_if(records_, is_admin) == 1)
    return fail("{} is the last admin token; create another first", name);
  end(token);
  return true;
}

// One that a controller's file may still name is remembered, or the next leader would bring it back.
void Tokens::end(Records::iterator token) {
  if (token->second.from_node_file) {
    token->second.revoked = true;
    return cell_.ledger.put(keys::token(token->first), token->second);
  }
  cell_.ledger.erase(keys::token(token->first));
  records_.erase(token);
}

}  // namespace perch::controller
