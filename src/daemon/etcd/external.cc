#include "daemon/etcd/external.h"

#include <ctime>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "controller/store/store.h"
#include "daemon/etcd/client.h"
#include "daemon/etcd/command.h"
#include "daemon/pause.h"
#include "security/token.h"

namespace perch::daemon::etcd {
namespace {

using controller::kMaxTransactionBytes;
using controller::kMaxTransactionOps;

constexpr const char* kSiteKey = "perch/site";
constexpr const char* kRevokedKey = "perch/revoked";
constexpr const char* kUncompactedKey = "perch/uncompacted-since";  // seconds since 1970
constexpr auto kLongestHistory = 3h;  // of which Perch's heartbeats make about 10 MB
constexpr int kChecksPerCompactionCheck = 10;
constexpr Duration kCheckInterval = 1s;
constexpr Duration kReadTimeout = 1s;
constexpr Duration kLargeReadTimeout = 20s;

// Compares only, so that etcd applies its limits and stores nothing.
grpc::Status compare(pb::KV::Stub& member, const std::string& key, size_t times, size_t bytes,
                     Duration timeout) {
  pb::TxnRequest request;
  for (size_t i = 0; i < times; ++i) {
    pb::Compare& compare = *request.add_compare();
    compare.set_key(key);
    compare.set_target(pb::Compare::VALUE);
    compare.set_value(std::string(bytes / times, 'x'));
  }
  grpc::ClientContext context;
  limit_call(context, timeout);
  pb::TxnResponse response;
  return member.Txn(&context, request, &response);
}

// Returns an endpoint that has a quorum.
Result<std::string> check_limits(const EtcdCluster& cluster) {
  const std::string key = quorum_probe(cluster.prefix).key();
  std::string excuses;
  std::string usable;
  for (const std::string& endpoint : cluster.endpoints) {
    pb::KV::Stub member(open_channel(endpoint, cluster.tls));
    grpc::Status status = compare(member, key, 1, 0, kReadTimeout);
    if (status.ok())
      status = compare(member, key, kMaxTransactionOps, kMaxTransactionBytes, kLargeReadTimeout);
    if (status.error_code() == grpc::StatusCode::RESOURCE_EXHAUSTED ||
        status.error_code() == grpc::StatusCode::INVALID_ARGUMENT) {
      return fail("etcd at {} needs --max-txn-ops={} --max-request-bytes={}: {}", endpoint,
                  kMaxTransactionOps, kMaxRequestBytes, status.error_message());
    }
    if (status.ok()) usable = endpoint;
    excuses += fmt::format("; {}: {}", endpoint, status.error_message());
  }
  if (!usable.empty()) return usable;
  return fail("no etcd endpoint can be used; check `etcd` in node.yaml, its certificates and its quorum{}",
              excuses);
}

// A key of which there may be none, in which case its revision is zero.
Result<mvccpb::KeyValue> read_key(Client& member, const std::string& key) {
  pb::RangeRequest request;
  request.set_key(key);
  const auto found = member.call(&pb::KV::Stub::Range, request);
  if (!found) return found.error();
  if (!found->kvs().empty()) return found->kvs(0);
  mvccpb::KeyValue absent;
  absent.set_key(key);
  return absent;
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

Result<> check_site(const NodeConfig& config, bool claim) {
  const auto endpoint = check_limits(*config.etcd);
  if (!endpoint) return endpoint.error();
  Client member(*endpoint, config.etcd->tls);
  const auto stored = read_key(member, config.etcd->prefix + kSiteKey);
  if (!stored) return stored.error();
  const std::string marks = marks_of(config);
  if (stored->mod_revision() != 0 && !share_a_mark(marks, stored->value())) {
    return fail(
        "the etcd prefix {} belongs to another site; give this one its own. Only if it is this site's, "
        "from before it had a new authority or new addresses, run: etcdctl del {}",
        config.etcd->prefix, stored->key());
  }
  return claim && stored->value() != marks ? replace_key(member, *stored, marks) : Ok{};
}

int entries_in(const std::string& good_list) {
  return sk_X509_REVOKED_num(X509_CRL_get_REVOKED(security::read_revocation_list(good_list).get()));
}

// That etcd knows nothing of the site's authority, and lets a replaced controller in. So the controllers keep
// the revocation list there, and one that finds itself on it stays out. The list is signed.
Result<> share_revocations(const NodeConfig& config) {
  if (!config.credentials) return Ok{};
  Error error;
  for (const std::string& endpoint : config.etcd->endpoints) {
    Client member(endpoint, config.etcd->tls);
    const auto stored = read_key(member, config.etcd->prefix + kRevokedKey);
    if (!stored) {
      error = stored.error();
      continue;
    }
    const bool is_good = static_cast<bool>(config.credentials->revoke(stored->value()));
    const std::string ours = config.credentials->revocations().latest_pem();
    if (!ours.empty() && (!is_good || entries_in(ours) > entries_in(stored->value())))
      (void)replace_key(member, *stored, ours);
    return Ok{};
  }
  return error;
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

std::string check_compaction(const EtcdCluster& cluster, bool may_write) {
  for (const std::string& endpoint : cluster.endpoints) {
    Client member(endpoint, cluster.tls);
    const auto age = uncompacted_for(member, cluster.prefix, may_write);
    if (!age) continue;
    if (*age < kLongestHistory) break;
    return fmt::format(
        "etcd has not compacted its history for {} hours, and the site will have no leader once it is full; "
        "start it with --auto-compaction-retention=1m",
        age->count());
  }
  return "";
}

}  // namespace

std::string compaction_warning(const EtcdCluster& cluster) {
  return check_compaction(cluster, /*may_write=*/false);
}

Result<> check_external(const NodeConfig& config) { return check_site(config, /*claim=*/false); }

ExternalCheck::ExternalCheck(const NodeConfig& config)
    : thread_([this, &config](const std::stop_token& stop) {
        Result<> checked = Ok{};
        while (!(checked = check_site(config, /*claim=*/true)) || !(checked = share_revocations(config))) {
          report(checked.error().message);
          if (!pause(stop, kCheckInterval)) return;
        }
        for (uint64_t round = 0; !config.credentials || !config.credentials->is_revoked(); ++round) {
          report("");
          if (round % kChecksPerCompactionCheck == 0) watch_compaction(*config.etcd);
          if (!pause(stop, kCheckInterval)) return;
          (void)share_revocations(config);
        }
        report("this controller's certificate is revoked");
      }) {}

void ExternalCheck::report(const std::string& problem) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(problem_, problem) != problem && !problem.empty())
    spdlog::error("event=etcd_unusable cause=\"{}\"", problem);
}

void ExternalCheck::watch_compaction(const EtcdCluster& cluster) {
  std::string warning = check_compaction(cluster, /*may_write=*/true);
  const std::scoped_lock lock(mutex_);
  warning_ = std::move(warning);
}

std::string ExternalCheck::warning() const {
  const std::scoped_lock lock(mutex_);
  return warning_;
}

std::string ExternalCheck::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

}  // namespace perch::daemon::etcd
