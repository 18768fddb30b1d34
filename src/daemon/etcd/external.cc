#include "daemon/etcd/external.h"

#include <ctime>
#include <future>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "controller/store/store.h"
#include "daemon/etcd/client.h"
#include "daemon/etcd/command.h"
#include "daemon/pause.h"
#include "runtime/system.h"
#include "security/token.h"

namespace perch::daemon::etcd {
namespace {

using controller::kMaxTransactionBytes;
using controller::kMaxTransactionOps;

constexpr const char* kOtherCluster = "etcd_other_cluster";
constexpr const char* kRevokedKey = "perch/revoked";
constexpr const char* kUncompactedKey = "perch/uncompacted-since";  // seconds since 1970
constexpr auto kLongestHistory = 3h;  // of which Perch's heartbeats make about 10 MB
constexpr Duration kCheckInterval = 1s;
constexpr Duration kReadTimeout = 1s;
constexpr Duration kConnectPatience = 20s;  // outlasts a resolver's wait for two silent name servers
constexpr Duration kLargeReadTimeout = 20s;

// Compares only, so that etcd applies its limits and stores nothing.
Result<> check_limits(Client& member, const std::string& prefix) {
  pb::TxnRequest request;
  for (size_t i = 0; i < kMaxTransactionOps; ++i) {
    pb::Compare& compare = *request.add_compare();
    compare.set_key(quorum_probe(prefix).key());
    compare.set_target(pb::Compare::VALUE);
    compare.set_value(std::string(kMaxTransactionBytes / kMaxTransactionOps, 'x'));
  }
  const auto answer = member.call(&pb::KV::Stub::Txn, request, kLargeReadTimeout);
  return answer ? Result<>(Ok{}) : answer.error();
}

// Passes if one of them takes the largest transaction, and none refuses it.
Result<> check_limits(const std::vector<Client*>& members, const std::string& prefix) {
  Result<> outcome = fail("no member of etcd answers");
  for (Client* member : members) {
    const Result<> taken = check_limits(*member, prefix);
    if (!outcome) outcome = taken;
    const grpc::Status& status = member->last_status();
    if (status.error_code() == grpc::StatusCode::RESOURCE_EXHAUSTED ||
        status.error_code() == grpc::StatusCode::INVALID_ARGUMENT) {
      return fail("etcd at {} needs --max-txn-ops={} --max-request-bytes={}: {}", member->endpoint(),
                  kMaxTransactionOps, kMaxRequestBytes, status.error_message());
    }
  }
  return outcome;
}

mvccpb::KeyValue key_in(const pb::RangeResponse& found, const std::string& key) {
  if (!found.kvs().empty()) return found.kvs(0);
  mvccpb::KeyValue absent;
  absent.set_key(key);
  return absent;
}

// A key of which there may be none, in which case its revision is zero.
Result<mvccpb::KeyValue> read_key(Client& member, const std::string& key) {
  pb::RangeRequest request;
  request.set_key(key);
  const auto found = member.call(&pb::KV::Stub::Range, request);
  if (!found) return found.error();
  return key_in(*found, key);
}

Result<> replace_key(Client& member, const mvccpb::KeyValue& as_read, const std::string& value) {
  pb::TxnRequest request;
  pb::Compare& compare = *request.add_compare();
  compare.set_key(as_read.key());
  compare.set_target(pb::Compare::MOD);
  compare.set_mod_revision(as_read.mod_revision());
  pb::PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(as_read.key());
  put.set_value(value);
  const auto answer = member.call(&pb::KV::Stub::Txn, request);
  if (!answer) return answer.error();
  return answer->succeeded() ? Result<>(Ok{}) : fail("another controller has just written {}", as_read.key());
}

// A site is known by its authority. An insecure one has none, and is known by any address of its controllers.
std::string marks_of(const NodeConfig& config) {
  if (config.credentials) return "authority:" + security::hash_token(config.credentials->authority_pem());
  std::string marks;
  for (const controller::Peer& peer : config.controllers)
    marks += fmt::format("{}{}:{}", marks.empty() ? "" : " ", peer.address, config.port);
  return marks;
}

bool share_a_mark(const std::string& ours, const std::string& theirs) {
  const std::set<std::string> marks = absl::StrSplit(ours, ' ');
  const std::set<std::string> others = absl::StrSplit(theirs, ' ');
  return std::ranges::any_of(others, [&](const std::string& mark) { return marks.contains(mark); });
}

// What the endpoints have just answered. They may not all be of one cluster: a member that is installed
// anew, and starts before it is told of the others, is a cluster of its own.
struct Survey {
  struct Cluster {
    mvccpb::KeyValue claim;
    std::vector<Client*> members;
  };

  std::map<ClusterIdentity, Cluster> clusters;
  std::string excuses;  // of those that gave no answer

  [[nodiscard]] std::vector<std::string> endpoints_outside(const ClusterIdentity& identity) const {
    std::vector<std::string> endpoints;
    for (const auto& [other, cluster] : clusters) {
      if (other == identity) continue;
      for (const Client* member : cluster.members) endpoints.push_back(member->endpoint());
    }
    return endpoints;
  }
};

std::vector<Client> clients_for(const EtcdCluster& cluster) {
  std::vector<Client> clients;
  for (const std::string& endpoint : cluster.endpoints) clients.emplace_back(endpoint, cluster.tls);
  return clients;
}

Survey ask_all(std::vector<Client>& clients, const std::string& prefix) {
  pb::RangeRequest request;
  request.set_key(prefix + kSiteKey);
  std::vector<std::future<Result<pb::RangeResponse>>> answers;
  for (Client& client : clients) {
    answers.push_back(std::async(std::launch::async,
                                 [&] { return client.call(&pb::KV::Stub::Range, request, kReadTimeout); }));
  }
  Survey survey;
  for (size_t i = 0; i < clients.size(); ++i) {
    const auto answer = answers[i].get();
    if (!answer) {
      survey.excuses += "; " + answer.error().message;
      continue;
    }
    const mvccpb::KeyValue claim = key_in(*answer, request.key());
    Survey::Cluster& cluster = survey.clusters[{answer->header().cluster_id(), claim.create_revision()}];
    cluster.claim = claim;
    cluster.members.push_back(&clients[i]);
  }
  return survey;
}

// The one cluster that this site has claimed, or else the one that it may claim.
Result<ClusterIdentity> choose_cluster(const Survey& survey, const NodeConfig& config) {
  if (survey.clusters.empty()) {
    return fail("no etcd endpoint can be used; check `etcd` in node.yaml, its certificates and its quorum{}",
                survey.excuses);
  }
  const auto is_ours = [marks = marks_of(config)](const auto& entry) {
    return share_a_mark(marks, entry.second.claim.value());
  };
  if (std::ranges::count_if(survey.clusters, is_ours) == 1)
    return std::ranges::find_if(survey.clusters, is_ours)->first;

  const auto& [identity, cluster] = *survey.clusters.begin();
  if (survey.clusters.size() > 1) {
    return fail(
        "etcd at {} is of another cluster than at {}; mend that, or list only this site's in node.yaml",
        cluster.members.front()->endpoint(), fmt::join(survey.endpoints_outside(identity), ", "));
  }
  if (identity.claimed_at != 0) {
    return fail(
        "the etcd prefix {} belongs to another site; give this one its own. Only if it is this site's, "
        "from before it had a new authority or new addresses, run: etcdctl del {}",
        config.etcd->prefix, cluster.claim.key());
  }
  if (2 * cluster.members.size() < config.etcd->endpoints.size()) {
    return fail("etcd at {} knows nothing of this site, and most endpoints, which may, do not answer{}",
                cluster.members.front()->endpoint(), survey.excuses);
  }
  return identity;
}

Result<ClusterIdentity> check_site(const Survey& survey, const NodeConfig& config) {
  auto identity = choose_cluster(survey, config);
  if (!identity) return identity;
  const auto fits = check_limits(survey.clusters.at(*identity).members, config.etcd->prefix);
  return fits ? identity : fits.error();
}

// That etcd knows nothing of the site's authority, and lets a replaced controller in. So the controllers keep
// the revocation list there, and one that finds itself on it stays out. The list is signed.
Result<> share_revocations(Client& member, const NodeConfig& config) {
  if (!config.credentials) return Ok{};
  const auto stored = read_key(member, config.etcd->prefix + kRevokedKey);
  if (!stored) return stored.error();
  const bool is_good = static_cast<bool>(config.credentials->revoke(stored->value()));
  const std::string ours = config.credentials->revocations().latest_pem();
  if (!ours.empty() && (!is_good || config.credentials->revocations().has_more_than(stored->value())))
    (void)replace_key(member, *stored, ours);
  return Ok{};
}

Result<ClusterIdentity> claim_site(const Survey& survey, const NodeConfig& config) {
  auto identity = check_site(survey, config);
  if (!identity) return identity;
  const auto& [claim, members] = survey.clusters.at(*identity);
  Client& member = *members.front();
  const std::string marks = marks_of(config);
  const Result<> written = claim.value() == marks ? Ok{} : replace_key(member, claim, marks);
  // Another controller of this site may have been first, which is as good.
  const auto stored = read_key(member, claim.key());
  if (!stored) return stored.error();
  if (stored->value() != marks)
    return written ? fail("{} has just been changed", claim.key()) : written.error();
  if (const auto shared = share_revocations(member, config); !shared) return shared.error();
  return ClusterIdentity{identity->cluster, stored->create_revision()};
}

// etcd does not tell its flags. So a key holds the time of its own writing, and while the revision before it
// can still be read, nothing has been compacted since. With `may_write`, the key is then written anew.
Result<std::chrono::hours> uncompacted_for(Client& member, const std::string& prefix, bool may_write) {
  const auto mark = read_key(member, prefix + kUncompactedKey);
  if (!mark) return mark.error();
  const int64_t now_s = std::time(nullptr);
  if (uint32_t since_s = 0; absl::SimpleAtoi(mark->value(), &since_s)) {
    pb::RangeRequest earlier = quorum_probe(prefix);
    earlier.set_revision(mark->mod_revision() - 1);
    const auto read = member.call(&pb::KV::Stub::Range, earlier);
    if (read) return std::chrono::floor<std::chrono::hours>(std::chrono::seconds(now_s - since_s));
    if (!read.error().message.ends_with(kCompacted)) return read.error();
  }
  if (may_write) (void)replace_key(member, *mark, std::to_string(now_s));
  return 0h;
}

Warnings find_warnings(const Survey& survey, const ClusterIdentity& identity, const std::string& prefix,
                       bool may_write) {
  Warnings warnings;
  if (const auto strangers = survey.endpoints_outside(identity); !strangers.empty()) {
    warnings[kOtherCluster] = fmt::format(
        "etcd at {} is not of the cluster that holds this site, and is not used; join it to that cluster, or "
        "restart the controllers if that is gone for good",
        fmt::join(strangers, ", "));
  }
  const auto own = survey.clusters.find(identity);
  if (own == survey.clusters.end()) return warnings;
  const auto age = uncompacted_for(*own->second.members.front(), prefix, may_write);
  if (age && *age >= kLongestHistory) {
    warnings["etcd_not_compacted"] = fmt::format(
        "etcd has not compacted its history for {} hours, and the site will have no leader once it is full; "
        "start it with --auto-compaction-retention=1m",
        age->count());
  }
  return warnings;
}

}  // namespace

Result<Warnings> check_external(const NodeConfig& config) {
  std::vector<Client> clients = clients_for(*config.etcd);
  const Time end = runtime::monotonic_now() + kConnectPatience;
  Survey survey = ask_all(clients, config.etcd->prefix);
  // Members of one cluster disagree if another controller has claimed the prefix between their answers.
  if (survey.clusters.size() > 1) survey = ask_all(clients, config.etcd->prefix);
  while (!choose_cluster(survey, config) && std::ranges::any_of(clients, &Client::is_connecting) &&
         runtime::monotonic_now() < end)
    survey = ask_all(clients, config.etcd->prefix);
  const auto identity = check_site(survey, config);
  if (!identity) return identity.error();
  return find_warnings(survey, *identity, config.etcd->prefix, /*may_write=*/false);
}

ExternalCheck::ExternalCheck(const NodeConfig& config)
    : thread_([this, &config](const std::stop_token& stop) { run(config, stop); }) {}

void ExternalCheck::run(const NodeConfig& config, const std::stop_token& stop) {
  std::vector<Client> clients = clients_for(*config.etcd);
  const std::string& prefix = config.etcd->prefix;
  auto identity = claim_site(ask_all(clients, prefix), config);
  while (!identity) {
    report(identity.error().message);
    if (!pause(stop, kCheckInterval)) return;
    identity = claim_site(ask_all(clients, prefix), config);
  }
  {
    const std::scoped_lock lock(mutex_);
    identity_ = *identity;
  }
  while (!config.credentials || !config.credentials->is_revoked()) {
    report("");
    if (!pause(stop, kCheckInterval)) return;
    const Survey survey = ask_all(clients, prefix);
    if (const auto own = survey.clusters.find(*identity); own != survey.clusters.end())
      (void)share_revocations(*own->second.members.front(), config);
    Warnings warnings = find_warnings(survey, *identity, prefix, /*may_write=*/true);
    const std::scoped_lock lock(mutex_);
    warnings_ = std::move(warnings);
  }
  report("this controller's certificate is revoked");
}

void ExternalCheck::report(const std::string& problem) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(problem_, problem) != problem && !problem.empty())
    spdlog::error("event=etcd_unusable cause={:?}", problem);
}

ClusterIdentity ExternalCheck::identity() const {
  const std::scoped_lock lock(mutex_);
  return identity_;
}

Warnings ExternalCheck::warnings() const {
  const std::scoped_lock lock(mutex_);
  return warnings_;
}

std::string ExternalCheck::strangers() const { return warnings()[kOtherCluster]; }

std::string ExternalCheck::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

}  // namespace perch::daemon::etcd
