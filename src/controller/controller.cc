// A controller follows, loads or leads. It loses the lead by dropping its Leader, and with it all that it
// knew.

#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include "base/reader.h"
#include "config/size.h"
#include "controller/api/front_desk.h"
#include "controller/api/views.h"
#include "controller/metrics.h"
#include "controller/relays.h"
#include "controller/store/election.h"
#include "ownership/solo.h"

namespace perch::controller {
namespace {

using runtime::StreamId;

constexpr Duration kHelloInterval = 200ms;
constexpr Duration kAnswersWithin = 3 * kHelloInterval;
constexpr Duration kRestAfterBadState = 5s;
constexpr size_t kMaxCallers = 4096;
constexpr size_t kMaxNameBytes = 255;
constexpr size_t kMaxHostsMessageBytes = 16 << 20;
constexpr Rate kComplaints{1, 10s};

bool is_valid(const proto::Hello& hello) {
  const bool has_role = hello.role() != proto::ROLE_UNSPECIFIED && proto::Role_IsValid(hello.role());
  const std::string& name = hello.process().node();
  return has_role && hello.process().incarnation() != 0 && !name.empty() && name.size() <= kMaxNameBytes &&
         hello.rack().size() <= kMaxNameBytes;
}

// Counts down for each message or string within a message, and fails at zero. Each takes two bytes to send,
// and up to a hundred times that to hold.
bool take_parts(Bytes message, const google::protobuf::Descriptor& type, size_t& left) {
  enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };
  for (Reader in(message); !in.empty();) {
    const uint64_t tag = in.varint();
    const auto wire_type = static_cast<WireType>(tag & 7);
    if (wire_type == kVarint) {
      in.varint();
    } else if (wire_type == kFixed64 || wire_type == kFixed32) {
      in.skip(wire_type == kFixed64 ? 8 : 4);
    } else {
      if (wire_type != kDelimited || left-- == 0) return false;
      const Bytes part = in.take(in.varint());
      const auto* field = type.FindFieldByNumber(static_cast<int>(static_cast<uint32_t>(tag) >> 3));
      if (field && field->message_type() && !take_parts(part, *field->message_type(), left)) return false;
    }
  }
  return true;
}

// An I/O node says more, and is trusted with more.
bool could_be_a_hosts(Bytes message) {
  size_t parts = 4 * config::kMaxCustomers;
  return message.size() <= parts || (message.size() <= kMaxHostsMessageBytes &&
                                     take_parts(message, *proto::FromNode::descriptor(), parts));
}

bool fits(const proto::Hello& hello, const security::Identity& identity) {
  constexpr std::array kRoles{proto::ROLE_HOST, proto::ROLE_IO, proto::ROLE_CONTROLLER};  // by NodeRole
  const CustomerId solo_for{hello.solo_for()};
  return hello.role() == kRoles.at(raw(identity.role)) &&
         hello.process().address() == identity.address.value &&
         hello.process().node() ==
             (solo_for == CustomerId{} ? identity.name : ownership::solo_name(identity.name, solo_for));
}

}  // namespace

class Controller::State {
 public:
  State(Options options, runtime::Network& network, Store& store)
      : options_(std::move(options)),
        self_{options_.name, options_.incarnation, options_.self},
        network_(network),
        store_(store),
        election_(self_, options_.seed, network, store) {}

  ~State() { step_down(); }

  void handle(Request request, Reply reply) {
    if (desk_) {
      const LongStep step(*ledger_);
      return desk_->handle(std::move(request), std::move(reply));
    }
    const Process* leader = ledger_ ? nullptr : election_.other_leader();
    if (leader && !request.forwarded) return reply({.forward_to = leader->endpoint.address});
    if (request.method == "GET" && request.path == "/v1/status") {
      const std::string& problem = network_.now() < rest_until_ ? bad_state_ : election_.problem();
      return reply(ok(leaderless_status_view(options_, election_.has_quorum(), problem)));
    }
    reply(refused(election_.has_quorum()
                      ? "a leader is being elected; nothing was changed; try again"
                      : options_.name + " cannot reach a majority of the controllers; nothing was changed"));
  }

  void on_message(StreamId stream, Bytes bytes) {
    if (stream == to_leader_) {
      answered_at_ = network_.now();
      return on_leaders_message(bytes);
    }
    if (relays_.is_from_leader(stream)) return relays_.pass_to_node(stream, bytes) ? void() : hang_up(stream);
    const auto caller = callers_.find(stream);
    const bool is_from_gate = caller != callers_.end() && caller->second.hello.role() == proto::ROLE_IO;
    if (!is_from_gate && !could_be_a_hosts(bytes)) return hang_up(stream);
    proto::FromNode message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return hang_up(stream);
    // The leader's end of a relay has the follower's certificate, which the node must not get the use of.
    const bool is_relayed = relays_.is_from_node(stream) || relayed_.contains(stream);
    if (is_relayed && !message.has_report() && !message.has_answer()) return hang_up(stream);
    if (relays_.is_from_node(stream)) return relays_.pass_to_leader(stream, bytes) ? void() : hang_up(stream);
    if (message.has_hello()) return on_hello(stream, message.hello(), network_.identity(stream));
    if (message.has_relayed()) return on_relayed(stream, message.relayed());
    if (caller == callers_.end() || caller->second.hello.role() == proto::ROLE_CONTROLLER)
      return hang_up(stream);
    if (message.has_relay()) return relay(stream, caller->second.hello);
    if (leader_ && message.has_report()) leader_->on_report(stream, caller->second.hello, message.report());
    if (leader_ && message.has_answer()) leader_->queries.on_answer(stream, message.answer());
    if (leader_ && message.has_answer()) leader_->scrapes.on_answer(stream, *message.mutable_answer());
  }

  void on_closed(StreamId stream, runtime::CloseReason reason) {
    callers_.erase(stream);
    relayed_.erase(stream);
    if (stream == to_leader_) {
      to_leader_ = {};
      answered_at_ = Time::min();
    }
    if (leader_) leader_->on_closed(stream, reason);
    if (const auto other = relays_.forget(stream)) hang_up(*other);
  }

  void leave() { leaving_ = true; }
  [[nodiscard]] bool has_left() const { return !ledger_; }

  Time poll() {
    if (auto victory = election_.take_victory()) take_over(*victory);
    if (ledger_ && leaving_) ledger_->resign({.generation = generation_});
    if (ledger_ && (ledger_->broken() || election_.generation() > generation_)) {
      spdlog::warn("event=stepping_down cause={:?}", ledger_->broken().value_or("another controller leads"));
      step_down();
    }
    const Time now = network_.now();
    if (!ledger_)
      return std::min(election_.poll(/*may_stand=*/now >= rest_until_ && !leaving_), greet_leader(now));

    dismiss_revoked();
    Time deadline = kNever;
    if (leader_) deadline = leader_->poll();
    if (desk_) deadline = std::min(deadline, desk_->poll());
    if (now > ledger_->confirmed_at() + Election::kTakeover)
      deadline = std::min(deadline, election_.poll(false));
    if (leader_ && ledger_->is_due(now)) leader_->before_transaction();
    return std::min(deadline, ledger_->poll(now));
  }

  void measure(Metrics& metrics) const {
    const bool leads = leader_ && network_.now() < ledger_->confirmed_at() + Election::kTakeover;
    metrics.add({"leading", "Whether this controller leads its site."}, leads);
    metrics.add({"has_quorum", "Whether this controller can reach a majority of etcd."},
                leads || election_.has_quorum());
    metrics.add({"leader_generation", "Grows with each election."},
                std::max(generation_, election_.generation()));
    if (leads) measure_site(*leader_, metrics);
  }

 private:
  void on_leaders_message(Bytes bytes) {
    proto::FromController message;
    if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
      note_if_first_token_is_revoked(options_, message.lead());
  }

  void greet_follower(StreamId stream, const proto::Hello& hello) {
    if (!ledger_->is_resigning()) leader_->tokens.take_revocations(hello);
    name_leader(stream, &self_);
    proto::FromController message;
    leader_->tokens.tell_of_revocations(*message.mutable_lead(),
                                        network_.now().time_since_epoch() / kHelloInterval);
    if (message.lead().revoked_tokens_size() > 0)
      network_.send(stream, bytes_of(message.SerializeAsString()));
  }

  void on_hello(StreamId stream, const proto::Hello& hello, const security::Identity* identity) {
    if (!is_valid(hello) || (!callers_.contains(stream) && callers_.size() >= kMaxCallers))
      return hang_up(stream);
    if (identity && !fits(hello, *identity)) {
      if (complaints_.take(network_.now(), kComplaints))
        spdlog::warn("event=hello_refused certificate={} cause=\"another name, role or address\"",
                     identity->name);
      return hang_up(stream);
    }
    // A node has one stream to us, so an earlier one from the same place is dead, whether or not we were
    // told.
    const auto earlier = std::ranges::find_if(callers_, [&](const auto& entry) {
      const proto::Process& known = entry.second.hello.process();
      return entry.first != stream && known.node() == hello.process().node() &&
             known.address() == hello.process().address();
    });
    if (earlier != callers_.end()) hang_up(earlier->first);
    callers_[stream] = {hello, network_.now()};
    if (hello.has_committed() && hello.solo_for() == 0 && options_.on_testimony)
      options_.on_testimony(hello.process().node(), hello.committed());
    if (leader_) leader_->greet(stream, hello);
    if (!ledger_ && hello.role() != proto::ROLE_CONTROLLER) name_leader(stream, election_.other_leader());
    if (leader_ && hello.role() == proto::ROLE_CONTROLLER) greet_follower(stream, hello);
  }

  // A leader that does not answer us either is busy, and more streams would only make it busier.
  void relay(StreamId stream, const proto::Hello& hello) {
    if (network_.now() < answered_at_ + kAnswersWithin) relays_.open(stream, hello, greeted_.endpoint);
  }

  // The follower vouches that the node has the key. We judge the certificate, as our list may be newer.
  void on_relayed(StreamId stream, const proto::Relayed& relayed) {
    if (!ledger_ || callers_.contains(stream) || relayed.hello().role() == proto::ROLE_CONTROLLER)
      return hang_up(stream);
    const security::Identity* follower = network_.identity(stream);
    std::optional<security::Acquaintance> node;
    if (follower) {
      if (follower->role != security::NodeRole::controller || !options_.introducer) return hang_up(stream);
      auto met = options_.introducer->meet(bytes_of(relayed.certificate()));
      if (!met) return hang_up(stream);
      node = *std::move(met);
      spdlog::warn("event=relayed node={} through={}", node->identity.name, follower->name);
    }
    relayed_[stream] = node ? node->standing : security::Standing{};
    on_hello(stream, relayed.hello(), node ? &node->identity : nullptr);
  }

  void dismiss_revoked() {
    for (auto next = relayed_.begin(); next != relayed_.end();) {
      if (const auto& [stream, standing] = *next++; standing.revoked()) hang_up(stream);
    }
  }

  void end_relays() {
    for (const StreamId stream : relays_.all()) hang_up(stream);
  }

  void name_leader(StreamId stream, const Process* leader) {
    if (!leader) return;
    proto::FromController message;
    to_proto(*leader, *message.mutable_leader());
    network_.send(stream, bytes_of(message.SerializeAsString()));
  }

  void hang_up(StreamId stream) {
    network_.close(stream);
    on_closed(stream, runtime::CloseReason::lost);
  }

  // Lets the leader count us as ready.
  Time greet_leader(Time now) {
    if (now < hello_at_) return hello_at_;
    const Process* leader = election_.other_leader();
    if (to_leader_ != StreamId{} && (!leader || *leader != greeted_)) hang_up(to_leader_);
    if (leader) {
      if (*leader != greeted_) end_relays();
      if (to_leader_ == StreamId{}) to_leader_ = network_.connect((greeted_ = *leader).endpoint);
      proto::FromNode message;
      to_proto(self_, *message.mutable_hello()->mutable_process());
      message.mutable_hello()->set_certificate_ends_at(options_.certificate_ends_at);
      message.mutable_hello()->set_build(options_.build);
      message.mutable_hello()->set_newest_format(raw(kFormats.newest));
      message.mutable_hello()->set_rack(options_.rack);
      message.mutable_hello()->set_voting(options_.is_voting());
      message.mutable_hello()->set_role(proto::ROLE_CONTROLLER);
      tell_if_first_token_is_revoked(options_, *message.mutable_hello());

      if (network_.backlog(to_leader_) == 0) network_.send(to_leader_, bytes_of(message.SerializeAsString()));
    }
    return hello_at_ = now + kHelloInterval;
  }

  void take_over(const Election::Victory& victory) {
    step_down();
    if (to_leader_ != StreamId{}) hang_up(to_leader_);
    end_relays();
    generation_ = victory.leader.generation;
    ledger_.emplace(store_, victory.leader, victory.revision, network_.now());
    ledger_->locate_by(options_.locate_in_log);
    store_.read(keys::kState, [this, generation = generation_, victory](Result<Listing> listing) {
      if (!ledger_ || generation != generation_) return;
      const LongStep step(*ledger_);
      // Some releases of etcd can answer a linearizable read with old data, which we would then
      // write back.
      if (listing && listing->revision < victory.revision)
        listing = fail("etcd gave a state from before this election");
      on_loaded(std::move(listing), victory.leader.state_digest);
    });
  }

  Result<Stored> load(Listing listing, std::optional<uint64_t> recorded_digest) {
    StateDigest digest(listing);
    auto unfinished = finish_staging(listing);
    auto stored = unfinished ? decode_state(listing) : unfinished.error();
    if (!stored) return stored;
    // An operator who says that writes are lost has chosen to go on with what is left.
    if (const auto whole = digest.check(recorded_digest); !whole && !stored->history_lost)
      return whole.error();
    ledger_->start_from(std::move(digest));
    ledger_->finish(std::move(*unfinished));
    return stored;
  }

  void on_loaded(Result<Listing> listing, std::optional<uint64_t> recorded_digest) {
    const auto stored = listing ? load(std::move(*listing), recorded_digest) : listing.error();
    if (!stored) {
      spdlog::error("event=cannot_lead cause={:?}", stored.error().message);
      if (listing) {  // another release may know better, and another member's disk be sound
        rest_until_ = network_.now() + kRestAfterBadState;
        bad_state_ = stored.error().message;
      }
      return step_down();
    }
    leader_.emplace(options_, generation_, network_, *ledger_, callers_, *stored);
    leader_->tokens.consult_files(options_, *stored);
    desk_.emplace(*leader_);
  }

  void step_down() {
    if (ledger_) ledger_->abandon();
    desk_.reset();
    leader_.reset();
    ledger_.reset();
  }

  const Options options_;
  const Process self_;
  runtime::Network& network_;
  Store& store_;
  Election election_;
  Callers callers_;
  std::map<StreamId, security::Standing> relayed_;  // the callers that have come through a follower
  TokenBucket complaints_;
  Time rest_until_ = Time::min();
  std::string bad_state_;  // why it rests
  bool leaving_ = false;

  // While following.
  StreamId to_leader_{};
  Process greeted_;
  Time hello_at_ = Time::min();
  Time answered_at_ = Time::min();
  Relays relays_{network_};

  // From the victory, and from the end of the load.
  uint64_t generation_ = 0;
  std::optional<Ledger> ledger_;
  std::optional<Leader> leader_;
  std::optional<FrontDesk> desk_;
};

Controller::Controller(Options options, runtime::Network& network, Store& store)
    : state_(std::make_unique<State>(std::move(options), network, store)) {}

Controller::~Controller() = default;

void Controller::handle(Request request, Reply reply) {
  state_->handle(std::move(request), std::move(reply));
}
void Controller::on_message(StreamId stream, Bytes message) { state_->on_message(stream, message); }
void Controller::on_closed(StreamId stream, runtime::CloseReason reason) {
  state_->on_closed(stream, reason);
}
void Controller::leave() { state_->leave(); }
bool Controller::has_left() const { return state_->has_left(); }
Time Controller::poll() { return state_->poll(); }
void Controller::measure(Metrics& metrics) { state_->measure(metrics); }

}  // namespace perch::controller
