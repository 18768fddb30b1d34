#include "daemon/etcd/etcd_store.h"

#include <absl/synchronization/mutex.h>
#include <spdlog/spdlog.h>

#include "base/ids.h"

namespace perch::daemon::etcd {
namespace {

using controller::Outcome;
using controller::StoreRevision;

constexpr Duration kProbeInterval = 100ms;
constexpr int kTicksUntilLate = 3;            // not a time, as a pause of our own says nothing of the member
constexpr Duration kProbeTimeout = 20s;       // outlasts a resolver's wait for two silent name servers
constexpr Duration kQuorumPatience = 1500ms;  // long enough for an election
constexpr Duration kShunnedFor = 10s;         // or a member that stalls now and then would get many writes
constexpr Duration kCallTimeout = 3s;
constexpr size_t kCallBytesPerSecond = 4 << 20;  // a large transaction gets longer
constexpr int64_t kKeysPerPage = 512;

grpc::Status other_cluster() {
  return {grpc::StatusCode::FAILED_PRECONDITION, "it is not of the cluster that holds this site"};
}

// The first key after all that start with `prefix`. To etcd, "\0" is the end of all keys.
std::string end_of(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

pb::TxnRequest encode_read(std::string prefix) {
  pb::TxnRequest request;
  pb::RangeRequest& range = *request.add_success()->mutable_request_range();
  range.set_range_end(end_of(prefix));
  range.set_key(prefix.empty() ? std::string{'\0'} : std::move(prefix));
  range.set_limit(kKeysPerPage);
  return request;
}

pb::RangeRequest& range_of(pb::TxnRequest& read) { return *read.mutable_success(0)->mutable_request_range(); }

// Adds the page to the listing. If there is another, returns true, and `range` asks for it.
bool take_page(pb::TxnResponse& response, size_t prefix_size, controller::Listing& listing,
               pb::RangeRequest& range) {
  if (range.revision() == 0) range.set_revision(response.header().revision());
  listing.revision = StoreRevision{range.revision()};
  bool has_more = false;
  for (pb::ResponseOp& part : *response.mutable_responses()) {
    for (mvccpb::KeyValue& entry : *part.mutable_response_range()->mutable_kvs()) {
      listing.entries.push_back({entry.key().substr(prefix_size), std::move(*entry.mutable_value()),
                                 StoreRevision{entry.mod_revision()}});
      range.set_key(entry.key() + '\0');
      has_more = part.response_range().more();
    }
  }
  return has_more;
}

pb::TxnRequest encode(controller::Transaction transaction, const std::string& prefix) {
  pb::TxnRequest request;
  for (auto& [key, modified, value] : transaction.compares) {
    pb::Compare& compare = *request.add_compare();
    compare.set_key(prefix + key);
    compare.set_target(pb::Compare::MOD);
    compare.set_result(pb::Compare::EQUAL);
    compare.set_mod_revision(raw(modified));
    if (!value) continue;
    pb::Compare& same_value = *request.add_compare() = compare;
    same_value.set_target(pb::Compare::VALUE);
    same_value.set_value(std::move(*value));
  }
  for (auto& [key, value] : transaction.puts) {
    pb::PutRequest& put = *request.add_success()->mutable_request_put();
    put.set_key(prefix + key);
    put.set_value(std::move(value));
  }
  for (const std::string& key : transaction.deletes) {
    request.add_success()->mutable_request_delete_range()->set_key(prefix + key);
  }
  return request;
}

// Errors that etcd gives before it proposes anything. "Database space exceeded" is not among them: etcd can
// apply a transaction and then say that.
bool is_worth_another_try(const grpc::Status& status) {
  return status.error_message() == kNoLeader || status.error_message() == "etcdserver: too many requests";
}
bool is_compacted(const grpc::Status& status) { return status.error_message().ends_with(kCompacted); }
bool is_rejection(const grpc::Status& status) {
  return status.error_code() == grpc::StatusCode::INVALID_ARGUMENT ||
         status.error_message().starts_with("grpc: received message larger than max");
}

}  // namespace

struct EtcdStore::Call {
  grpc::ClientContext context;
  grpc::Status status;
  Member* member = nullptr;
  std::shared_ptr<grpc::Channel> channel;
  uint64_t term = 0;
  Time busy_until;  // a large transaction keeps its member from answering probes
};

struct EtcdStore::Request {
  pb::TxnRequest transaction;
  std::function<void(Request&)> done;
  Time refuse_at;
  std::shared_ptr<Call> call;  // none while it waits
  pb::TxnResponse response;

  [[nodiscard]] bool is_read() const {
    return transaction.success_size() == 1 && transaction.success(0).has_request_range();
  }

  // For a read. Nobody knows the size of a page beforehand, and it may have been too much for the member.
  void ask_for_less(Time now) {
    pb::RangeRequest& range = range_of(transaction);
    if (range.limit() == 1) return;
    range.set_limit(std::max<int64_t>(range.limit() / 8, 1));
    refuse_at = now + kQuorumPatience;
  }

  [[nodiscard]] controller::Commit outcome() const {
    if (!call)
      return {.outcome = Outcome::refused, .reason = "this controller is not in touch with a quorum"};
    if (!call->status.ok()) {
      return {.outcome = is_rejection(call->status) ? Outcome::refused : Outcome::unknown,
              .reason = fmt::format("etcd at {}: {}", call->member->endpoint, call->status.error_message())};
    }
    return {response.succeeded() ? Outcome::committed : Outcome::compare_failed,
            StoreRevision{response.header().revision()}};
  }
};

EtcdStore::EtcdStore(EtcdCluster cluster, runtime::EventLoop& loop, Permit may_use, Safeguards safeguards)
    : cluster_(std::move(cluster)),
      loop_(loop),
      may_use_(std::move(may_use)),
      safeguards_(std::move(safeguards)),
      completions_(loop) {
  // Debian's Abseil would otherwise keep a graph of every lock that gRPC takes.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  for (const std::string& endpoint : cluster_.endpoints) members_.push_back({endpoint});
  tick();
}

EtcdStore::~EtcdStore() {
  timer_->Cancel();
  for (const Member& member : members_) {
    if (member.probe) member.probe->context.TryCancel();
    if (member.late_probe) member.late_probe->context.TryCancel();
  }
  for (const auto& request : requests_) {
    if (request->call) request->call->context.TryCancel();
  }
}

void EtcdStore::read(std::string prefix, std::function<void(Result<controller::Listing>)> done) {
  pb::TxnRequest page = encode_read(cluster_.prefix + prefix);
  read_on(std::move(prefix), std::move(page), {}, std::move(done));
}

void EtcdStore::read_on(std::string prefix, pb::TxnRequest page, controller::Listing listing,
                        std::function<void(Result<controller::Listing>)> done) {
  submit(std::move(page), [this, prefix = std::move(prefix), listing = std::move(listing),
                           done = std::move(done)](Request& request) mutable {
    if (request.call && is_compacted(request.call->status)) return read(std::move(prefix), std::move(done));
    const controller::Commit result = request.outcome();
    if (result.outcome != Outcome::committed) return done(Error{result.reason});
    if (!take_page(request.response, cluster_.prefix.size(), listing, range_of(request.transaction)))
      return done(std::move(listing));
    read_on(std::move(prefix), std::move(request.transaction), std::move(listing), std::move(done));
  });
}

void EtcdStore::commit(controller::Transaction transaction, std::function<void(controller::Commit)> done) {
  pulse_.note_commit();
  submit(encode(std::move(transaction), cluster_.prefix),
         [done = std::move(done)](Request& request) { done(request.outcome()); });
}

void EtcdStore::Member::use(const std::shared_ptr<grpc::Channel>& next) {
  if (channel == next) return;
  channel = next;
  stub = channel ? pb::KV::NewStub(channel) : nullptr;
}

void EtcdStore::tick() {
  for (Member& member : members_) {
    if (may_use_(member.endpoint)) continue;
    if (chosen_ == &member) {
      chosen_ = nullptr;
      pulse_.use(nullptr);
    }
    member.use(nullptr);
    if (member.late_probe) member.late_probe->context.TryCancel();
  }
  for (Member& member : members_) member.probe_ticks += member.probe ? 1 : 0;
  for (Member& member : members_) {
    if (member.probe && member.probe_ticks >= kTicksUntilLate) give_up_on_probe(member);
  }
  if (chosen_ != nullptr) {
    if (!std::exchange(chosen_->has_answered, false) || !requests_.empty()) probe(*chosen_);
  }
  for (Member& member : members_) {
    if (chosen_ == nullptr || (chosen_ != &member && is_preferred(member))) probe(member);
  }
  refuse_overdue();
  timer_ = std::make_unique<grpc::Alarm>();
  timer_->Set(completions_.queue(), deadline_in(kProbeInterval), Completions::then([this] { tick(); }));
}

void EtcdStore::probe(Member& member) {
  if (member.probe || !may_use_(member.endpoint)) return;
  if (!member.channel) member.use(open_channel(member.endpoint, cluster_.tls));
  const auto call = member.probe = std::make_shared<Call>();
  call->channel = member.channel;
  member.probe_ticks = 0;
  pb::TxnRequest request;
  *request.add_success()->mutable_request_range() = quorum_probe(cluster_.prefix);
  require_own_cluster(request);
  const auto response = std::make_shared<pb::TxnResponse>();
  limit_call(call->context, kProbeTimeout);
  member.stub->AsyncTxn(&call->context, request, completions_.queue())
      ->Finish(response.get(), &call->status,
               Completions::then([this, &member, call, response] { on_probed(member, call, *response); }));
}

// A new connection for the next probe finds a member as soon as it is back.
void EtcdStore::give_up_on_probe(Member& member) {
  if (member.late_probe) {
    member.probe->context.TryCancel();
  } else {
    member.late_probe = member.probe;
  }
  member.probe.reset();
  member.use(nullptr);
  note_failure_of(member, "it does not answer in time");
}

void EtcdStore::on_probed(Member& member, const std::shared_ptr<Call>& call,
                          const pb::TxnResponse& response) {
  const bool is_on_time = call == member.probe;
  if (is_on_time) member.probe.reset();
  if (call == member.late_probe) member.late_probe.reset();
  if (call->status.ok() && is_of_other_cluster(response, /*is_read=*/true)) call->status = other_cluster();
  if (call->status.ok() && may_use_(member.endpoint)) {
    // A later probe may be on a connection that has yet to open, and must not count against the member.
    if (const auto later = std::exchange(member.probe, nullptr)) later->context.TryCancel();
    member.use(call->channel);
    note_quorum_at(member, response.header().raft_term());
  } else if (is_on_time) {
    if (!is_worth_another_try(call->status)) member.use(nullptr);
    note_failure_of(member, call->status.error_message());
  }
}

void EtcdStore::note_quorum_at(Member& member, uint64_t term) {
  member.failed_probes = 0;
  if (member.late_probe) member.late_probe->context.TryCancel();
  term_ = std::max(term_, term);
  // Only the chosen member is watched, so no call may be left with another.
  if (chosen_ == nullptr || (chosen_ != &member && is_preferred(member) && requests_.empty())) {
    chosen_ = &member;
    spdlog::debug("event=etcd_member_chosen member={} raft_term={}", member.endpoint, term);
  }
  pulse_.use(chosen_->stub);
  abandon_lost_calls();
  send_waiting();
}

void EtcdStore::note_failure_of(Member& member, const std::string& reason) {
  ++member.failed_probes;
  if (chosen_ == &member) {
    chosen_ = nullptr;
    member.lost_at = loop_.now();
    spdlog::info("event=etcd_member_lost member={} reason={:?}", member.endpoint, reason);
    for (Member& other : members_) probe(other);
  }
  abandon_lost_calls();
  send_waiting();
}

// Makes the transaction fail in a cluster that does not hold the site's claim.
void EtcdStore::require_own_cluster(pb::TxnRequest& transaction) const {
  if (!safeguards_.identity) return;
  pb::Compare& compare = *transaction.add_compare();
  compare.set_key(cluster_.prefix + kSiteKey);
  compare.set_target(pb::Compare::CREATE);
  compare.set_result(pb::Compare::EQUAL);
  compare.set_create_revision(safeguards_.identity().claimed_at);
}

// A read has no other compare than that of require_own_cluster().
bool EtcdStore::is_of_other_cluster(const pb::TxnResponse& response, bool is_read) const {
  return safeguards_.identity && (response.header().cluster_id() != safeguards_.identity().cluster ||
                                  (is_read && !response.succeeded()));
}

bool EtcdStore::is_preferred(const Member& member) const {
  return member.endpoint == cluster_.own_member && loop_.now() >= member.lost_at + kShunnedFor;
}

// Once there is a quorum to go on with, nobody should wait out the timeout of a call that went to a dead
// member, or through a live one to a leader that has since been replaced.
void EtcdStore::abandon_lost_calls() {
  if (chosen_ == nullptr) return;
  for (const auto& request : requests_) {
    Call* call = request->call.get();
    if (call == nullptr) continue;
    const bool silent = call->member->failed_probes > 1 && loop_.now() >= call->busy_until;
    if (silent || call->term < term_) {
      call->context.TryCancel();
    } else if (call->member->failed_probes > 0) {
      probe(*call->member);  // it may yet answer
    }
  }
}

void EtcdStore::submit(pb::TxnRequest transaction, std::function<void(Request&)> done) {
  requests_.push_back(std::make_shared<Request>(
      Request{std::move(transaction), std::move(done), loop_.now() + kQuorumPatience}));
  send_waiting();
}

void EtcdStore::send_waiting() {
  if (chosen_ == nullptr) return;
  for (const auto& request : requests_) {
    if (!request->call) send(request);
  }
}

void EtcdStore::refuse_overdue() {
  for (const auto& request : std::vector(requests_.begin(), requests_.end())) {
    if (!request->call && loop_.now() >= request->refuse_at) finish(request);
  }
}

void EtcdStore::send(const std::shared_ptr<Request>& request) {
  Call& call = *(request->call = std::make_shared<Call>());
  call.member = chosen_;
  call.channel = chosen_->channel;
  call.term = term_;
  const int compares = request->transaction.compare_size();
  require_own_cluster(request->transaction);
  const Duration busy = Duration(1s) * request->transaction.ByteSizeLong() / kCallBytesPerSecond;
  call.busy_until = loop_.now() + busy;
  limit_call(call.context, kCallTimeout + busy);
  chosen_->stub->AsyncTxn(&call.context, request->transaction, completions_.queue())
      ->Finish(&request->response, &call.status,
               Completions::then([this, request] { on_answered(request); }));
  // It has been serialized, and may be sent again.
  if (request->transaction.compare_size() > compares) request->transaction.mutable_compare()->RemoveLast();
}

void EtcdStore::on_answered(const std::shared_ptr<Request>& request) {
  grpc::Status& status = request->call->status;
  if (status.ok() && is_of_other_cluster(request->response, request->is_read())) status = other_cluster();
  const bool has_succeeded = status.ok() && request->response.succeeded();
  const bool repeatable = is_worth_another_try(status) || (request->is_read() && !is_rejection(status));
  request->call->member->has_answered = has_succeeded && request->response.header().raft_term() == term_;
  if (has_succeeded && !request->is_read() && safeguards_.is_durable) return confirm(request);
  if (status.ok() || is_compacted(status) || !repeatable) return finish(request);
  const bool was_slow = status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED ||
                        status.error_code() == grpc::StatusCode::CANCELLED;
  if (was_slow) request->ask_for_less(loop_.now());
  request->call.reset();  // it waits for the next probe
}

// Members may have been removed by hand a moment ago. The one that has answered has applied the transaction,
// and so every change of the list before it.
void EtcdStore::confirm(const std::shared_ptr<Request>& request) {
  const auto commit = std::exchange(request->call, std::make_shared<Call>());
  Call& call = *request->call;
  call.member = commit->member;
  call.channel = commit->channel;
  call.term = UINT64_MAX;  // the answer takes no leader, so an election does not lose it
  call.busy_until = commit->busy_until;
  call.context.set_deadline(deadline_in(kCallTimeout));
  const auto list = std::make_shared<pb::MemberListResponse>();
  pb::Cluster::Stub(call.channel)
      .AsyncMemberList(&call.context, {}, completions_.queue())
      ->Finish(
          list.get(), &call.status, Completions::then([this, request, list] {
            grpc::Status& status = request->call->status;
            if (status.ok() && !safeguards_.is_durable(*list))
              status = {grpc::StatusCode::ABORTED, "its quorum is less than a majority of the controllers"};
            finish(request);
          }));
}

void EtcdStore::finish(const std::shared_ptr<Request>& request) {
  requests_.remove(request);
  request->done(*request);
}

}  // namespace perch::daemon::etcd
