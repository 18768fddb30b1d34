#include "controller/api/tokens.h"

#include <charconv>

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "security/token.h"

namespace perch::controller {
namespace {

constexpr std::array<std::string_view, 5> kAccessNames{"customer", "operator", "admin", "provisioner",
                                                       "reader"};
constexpr size_t kMaxRecords = 100'000;  // revoked ones too
constexpr char kFirstName[] = "admin";
constexpr std::string_view kMintedPrefix = "admin@";  // and a controller's name; no client can choose that
constexpr uint64_t kNoEra = UINT64_MAX;               // suspends a token in every era
constexpr char kNoSuchToken[] = "this site has no such token; it may have been revoked";
constexpr char kNoAdmin[] =
    ". No admin token works now: put the hash of a new one in each controller's admin_token_sha256, and "
    "restart "
    "them";

constexpr size_t kMostTold = 32;  // in each Lead: so many of the latest, and as many of the others in turn
constexpr size_t kFingerprintDigits = 16;

uint64_t fingerprint_of(std::string_view hash) {
  uint64_t fingerprint = 0;
  std::from_chars(hash.data(), hash.data() + std::min(hash.size(), kFingerprintDigits), fingerprint, 16);
  return fingerprint;
}

// Any admin's may be in a controller's file by the next restart. A backup does not say whose a hash was.
bool may_be_an_admins(const TokenRecord& token) {
  return token.holder.access == Access::admin || token.holder.name.empty();
}

bool is_minted(const TokenRecord& token) {
  return !token.revoked && token.holder.name.starts_with(kMintedPrefix);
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

void note_if_first_token_is_revoked(const Options& options, const proto::Lead& lead) {
  if (!options.token_files || options.admin_token_hash.empty()) return;
  if (std::ranges::count(lead.revoked_tokens(), fingerprint_of(options.admin_token_hash)) > 0)
    options.token_files->note_first_token_revoked();
}

void tell_if_first_token_is_revoked(const Options& options, proto::Hello& hello) {
  if (options.token_files && options.token_files->is_first_token_revoked())
    hello.add_revoked_tokens(fingerprint_of(options.admin_token_hash));
}

Tokens::Tokens(Cell& cell, const Stored& stored, const Options& options,
               const std::vector<const proto::Hello*>& hellos)
    : cell_(cell),
      wall_clock_(options.wall_clock),
      admin_hash_(options.admin_token_hash),
      records_(stored.tokens),
      listening_since_(cell.fleet.listening_time(cell.now())) {
  for (const auto& [hash, token] : records_) {
    if (token.revoked && may_be_an_admins(token)) told_.push_back(fingerprint_of(hash));
  }
  for (const proto::Hello* hello : hellos) take_revocations(*hello);
  if (!admin_hash_.empty()) admit_first_token();
}

void Tokens::admit_first_token() {
  const auto earlier = find_live(kFirstName);
  const auto [first, is_new] = records_.try_emplace(admin_hash_, TokenRecord{{kFirstName, Access::admin}});
  if (first->second.revoked || (!is_new && !is_suspended(first->second))) return;
  if (is_new && earlier != records_.end()) end(earlier);
  vouch_for(first);
  has_admitted_first_token_ = true;
}

void Tokens::consult_files(const Options& options, const Stored& stored) {
  files_ = options.token_files;
  is_insecure_ = !files_ && admin_hash_.empty();
  if (!files_) return;
  controller_ = options.name;
  for (auto token = records_.begin(); token != records_.end(); ++token) {
    const auto& [hash, record] = *token;
    if (record.revoked && hash == admin_hash_) files_->note_first_token_revoked();
    // A blank site has minted its token after the writes that were lost, and a restore with it begins an era.
    if (is_minted(record) && is_suspended(record) && cell_.is_blank() && !stored.history_lost)
      vouch_for(token);
  }
  if (files_->is_first_token_revoked()) revoke_hashes({admin_hash_});
  mint_if_no_admin_works();
  for (const Peer& peer : options.controllers) {
    if (has_admitted_first_token_ && peer.name != options.name) awaited_controllers_.insert(peer.name);
  }
}

void Tokens::mint_if_no_admin_works() {
  if (!files_ || lasting_admins() > 0) return;
  const Result<std::string> hash = files_->mint();
  if (!hash) return spdlog::error("event=no_admin_token cause={:?}", hash.error().message);
  for (auto token = records_.begin(); token != records_.end(); ++token) {
    if (is_minted(token->second)) mark_revoked(token);
  }
  const std::string name = std::string(kMintedPrefix) + controller_;
  vouch_for(records_.emplace(*hash, TokenRecord{{name, Access::admin}}).first);
  spdlog::warn(
      "event=token_minted name={} cause=\"no admin token works; this one is in admin.yaml in the data_dir\"",
      name);
}

// For an operator who is locked out. Empty while any of their own admin tokens works.
std::string Tokens::way_in() const {
  std::string advice = kNoAdmin;
  for (const auto& [hash, token] : records_) {
    if (!is_working_admin(token)) continue;
    if (!is_minted(token)) return "";
    advice = fmt::format(". The site has made itself an admin token: use admin.yaml in the data_dir of {}",
                         token.holder.name.substr(kMintedPrefix.size()));
  }
  return advice;
}

Result<Principal> Tokens::authenticate(std::string_view token) const {
  if (is_insecure_) return Principal{"anonymous", Access::admin};
  const auto found = records_.find(security::hash_token(token));
  // A blank site knows none of the tokens that its operators hold.
  if (found == records_.end()) return fail("{}{}", kNoSuchToken, cell_.is_blank() ? way_in() : "");
  const TokenRecord& record = found->second;
  if (!record.revoked && has_expired(record)) {
    return fail("token {} has expired, at {:%FT%TZ}; an admin can create another", record.holder.name,
                fmt::gmtime(std::clamp<int64_t>(record.lifetime->until, 0, UINT32_MAX)));
  }
  if (!record.revoked && !is_suspended(record)) return record.holder;
  const std::string advice = may_be_an_admins(record) ? way_in() : "";
  if (record.revoked) return fail("{}{}", kNoSuchToken, advice);
  return fail(
      "token {0} is suspended, since the site has lost writes that may have revoked it; an admin can run "
      "`perch token reinstate {0}`{1}",
      record.holder.name, advice);
}

const TokenRecord* Tokens::find(std::string_view token) const {
  const auto found = records_.find(security::hash_token(token));
  return found == records_.end() ? nullptr : &found->second;
}

Principal Tokens::holder_of(std::string_view token) const {
  const TokenRecord* record = find(token);
  return record != nullptr ? record->holder : Principal{};
}

bool Tokens::has_expired(const TokenRecord& token) const {
  return token.lifetime && wall_clock_() >= token.lifetime->until;
}

std::map<std::string, int64_t> Tokens::expiring() const {
  const int64_t now = wall_clock_();
  std::map<std::string, int64_t> left;
  for (const auto& [hash, token] : records_) {
    if (!token.lifetime || token.revoked || now >= token.lifetime->until) continue;
    const auto [from, until] = *token.lifetime;
    if (now >= until - (until / 10 - from / 10)) left[token.holder.name] = until - now;
  }
  return left;
}

// By id, so that a new customer with an old one's name is not open to the old one's token.
bool Tokens::allows(const Principal& caller, Access needed, const std::string& customer) const {
  if (caller.access != Access::customer)
    return caller.access == Access::admin || needed == caller.access || needed == Access::customer ||
           needed == Access::reading;
  const Customer* asked = cell_.find(customer);
  return needed == Access::customer && asked != nullptr && asked->id == caller.customer;
}

Tokens::Records::iterator Tokens::find_live(const std::string& name) {
  return std::ranges::find_if(
      records_, [&](const auto& entry) { return !entry.second.revoked && entry.second.holder.name == name; });
}

Result<> Tokens::create(const std::string& hash, const TokenRecord& token) {
  if (const auto same = records_.find(hash); same != records_.end()) {
    if (same->second.revoked || same->second.holder != token.holder || has_expired(same->second) ||
        same->second.lifetime.has_value() != token.lifetime.has_value())
      return fail("that token has been used before");
    if (is_suspended(same->second)) vouch_for(same);
    return Ok{};
  }
  const auto namesake = find_live(token.holder.name);
  if (namesake != records_.end() && !has_expired(namesake->second))
    return fail("there is a token {0} already; choose another name, or run: perch token revoke {0}",
                token.holder.name);
  if (records_.size() >= kMaxRecords) return fail("a site can have {} tokens, revoked ones too", kMaxRecords);
  if (namesake != records_.end()) end(namesake);
  vouch_for(records_.emplace(hash, token).first);
  return Ok{};
}

Result<bool> Tokens::revoke(const std::string& name) {
  const auto token = find_live(name);
  if (token == records_.end()) return false;
  if (is_working_admin(token->second) && !token->second.lifetime && lasting_admins() == 1)
    return fail("{} is the last admin token that does not expire; create another first", name);
  end(token);
  return true;
}

std::set<CustomerId> Tokens::revoke_those_of(const std::set<CustomerId>& customers, bool dry_run) {
  std::set<CustomerId> holders;
  for (auto next = records_.begin(); next != records_.end();) {
    const auto token = next++;
    const Principal& holder = token->second.holder;
    if (token->second.revoked || holder.access != Access::customer || !customers.contains(holder.customer))
      continue;
    holders.insert(holder.customer);
    if (!dry_run) end(token);
  }
  return holders;
}

const TokenRecord* Tokens::reinstate(const std::string& name) {
  const auto token = find_live(name);
  if (token == records_.end()) return nullptr;
  vouch_for(token);
  return &token->second;
}

bool Tokens::is_revoked(const std::string& name) const {
  return !is_insecure_ && std::ranges::none_of(records_, [&](const auto& entry) {
    return !entry.second.revoked && entry.second.holder.name == name;
  });
}

bool Tokens::is_in_node_file(const std::string& name) const {
  const auto named = records_.find(admin_hash_);
  return named != records_.end() && !named->second.revoked && named->second.holder.name == name;
}

void Tokens::restore(const std::map<std::string, TokenRecord>& tokens) {
  std::set<std::string> names;
  for (const auto& [hash, token] : records_) {
    if (!token.revoked) names.insert(token.holder.name);
  }
  for (const auto& [hash, token] : tokens) {
    if (token.revoked || records_.contains(hash) || records_.size() >= kMaxRecords) continue;
    if (!names.insert(token.holder.name).second) continue;  // a newer token has taken its place
    cell_.ledger.put(keys::token(hash), records_[hash] = {token.holder, kNoEra, false, token.lifetime});
  }
}

bool Tokens::are_hashes(const std::vector<std::string>& hashes) {
  return std::ranges::all_of(hashes, security::is_token_hash);
}

// Even the last admin's: it works only because the site has forgotten that it was revoked.
void Tokens::revoke_hashes(const std::vector<std::string>& hashes) {
  bool was_revived = false;
  for (const std::string& hash : hashes) {
    if (records_.size() >= kMaxRecords && !records_.contains(hash)) continue;
    const auto token = records_.try_emplace(hash).first;
    was_revived |= is_working_admin(token->second);
    mark_revoked(token);
  }
  if (!was_revived) return;
  // Whoever held it may have made other tokens meanwhile.
  for (auto& [hash, token] : records_) {
    if (token.revoked || is_suspended(token) || is_minted(token)) continue;
    token.era = kNoEra;
    cell_.ledger.put(keys::token(hash), token);
  }
  mint_if_no_admin_works();
}

void Tokens::tell_of_revocations(proto::Lead& lead, size_t turn) const {
  const size_t others = told_.size() - std::min(told_.size(), kMostTold);
  for (size_t i = others; i < told_.size(); ++i) lead.add_revoked_tokens(told_[i]);
  for (size_t i = 0; i < std::min(others, kMostTold); ++i)
    lead.add_revoked_tokens(told_[(turn * kMostTold + i) % others]);
}

// Any other token is suspended if its revocation can have been lost.
void Tokens::take_revocations(const proto::Hello& hello) {
  if (hello.role() == proto::ROLE_CONTROLLER) awaited_controllers_.erase(hello.process().node());
  if (!admin_hash_.empty() && says_revoked(hello, admin_hash_)) revoke_hashes({admin_hash_});
}

bool Tokens::may_yet_be_called() const {
  return cell_.fleet.listening_time(cell_.now()) < listening_since_ + kNodesCallWithin;
}

bool Tokens::awaits_controllers() const { return !awaited_controllers_.empty() && may_yet_be_called(); }

bool Tokens::awaits_nodes() const {
  return !admin_hash_.empty() && cell_.era.is_gathering && may_yet_be_called() &&
         std::ranges::any_of(cell_.fleet.nodes(), [](const auto& entry) { return !entry.second.up; });
}

void Tokens::mark_revoked(Records::iterator token) {
  if (std::exchange(token->second.revoked, true)) return;
  cell_.ledger.put(keys::token(token->first), token->second);
  if (token->first != admin_hash_ && !may_be_an_admins(token->second)) return;
  cell_.ledger.then([this, hash = token->first](Outcome outcome) {
    if (outcome != Outcome::committed) return;
    if (hash == admin_hash_ && files_) files_->note_first_token_revoked();
    told_.push_back(fingerprint_of(hash));
    has_news_ = true;
  });
}

bool Tokens::is_working_admin(const TokenRecord& token) const {
  return token.holder.access == Access::admin && !token.revoked && !is_suspended(token) &&
         !has_expired(token);
}

ptrdiff_t Tokens::lasting_admins() const {
  return std::ranges::count_if(records_, [this](const auto& entry) {
    return is_working_admin(entry.second) && !entry.second.lifetime;
  });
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
