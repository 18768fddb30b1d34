#include "daemon/etcd/external.h"

#include <spdlog/spdlog.h>

#include "controller/store/store.h"
#include "daemon/etcd/client.h"
#include "daemon/etcd/command.h"
#include "daemon/pause.h"

namespace perch::daemon::etcd {
namespace {

using controller::kMaxTransactionBytes;
using controller::kMaxTransactionOps;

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

}  // namespace

Result<> check_external(const EtcdCluster& cluster) {
  const std::string key = quorum_probe(cluster.prefix).key();
  std::string excuses;
  bool has_quorum = false;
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
    has_quorum |= status.ok();
    excuses += fmt::format("; {}: {}", endpoint, status.error_message());
  }
  if (has_quorum) return Ok{};
  return fail("no etcd endpoint can be used; check `etcd` in node.yaml, its certificates and its quorum{}",
              excuses);
}

ExternalCheck::ExternalCheck(const EtcdCluster& cluster)
    : thread_([this, &cluster](const std::stop_token& stop) {
        do {
          const Result<> checked = check_external(cluster);
          const std::string problem = checked ? "" : checked.error().message;
          const std::scoped_lock lock(mutex_);
          if (std::exchange(problem_, problem) != problem && !checked)
            spdlog::error("event=etcd_unusable cause=\"{}\"", problem);
          if (checked) return;
        } while (pause(stop, kCheckInterval));
      }) {}

std::string ExternalCheck::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

}  // namespace perch::daemon::etcd
