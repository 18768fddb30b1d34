#include "lab/part/bulletin.h"

#include <httplib.h>

#include "base/archive.h"
#include "runtime/system.h"

namespace perch::lab {
namespace {

constexpr const char* kPath = "/cues";
constexpr const char* kContentType = "application/octet-stream";

// For how long a request waits for news. The peers' progress is no fresher than that.
constexpr Duration kPeersWait = 200ms;
constexpr Duration kDaemonWait = 1s;
constexpr size_t kManyMachines = 200;  // beyond which the peers wait as long as the daemons

// A machine that has not asked for this long is not waited for, but before a change of config.
constexpr Duration kAbsent = 3s;
constexpr Duration kLongestPhase = 30s;

// The operator's next request must not overtake these.
bool needs_confirming(const Cue& cue) {
  if (const auto* phase = std::get_if<cue::Phase>(&cue)) return *phase != cue::Phase::zero;
  if (const auto* change = std::get_if<cue::ConfigChanged>(&cue)) return !change->acknowledged;
  return std::holds_alternative<cue::Provisioned>(cue);
}

}  // namespace

RunLabel RunLabel::of(uint64_t id, const Plan& plan, const Layout& layout) {
  const auto count = [](const auto& list) { return static_cast<uint32_t>(list.size()); };
  return {id,
          plan.scenario().seed,
          layout.machines(),
          plan.shards(),
          count(plan.customers()),
          count(plan.scenario().steps)};
}

Bulletin::Bulletin(const RunLabel& run, const Plan& plan, const Layout& layout, Part& own)
    : run_(run),
      plan_(plan),
      own_(own),
      daemons_(daemons_of(layout.fleet())),
      readers_(layout.machines() - 1),
      server_(std::make_unique<httplib::Server>()) {
  for (uint32_t machine = 0; machine < layout.machines(); ++machine) {
    const size_t shards = layout.shards_on(machine).size();
    machine_of_shard_.insert(machine_of_shard_.end(), shards, machine);
    if (machine < readers_.size()) readers_[machine].plays_peers = shards > 0;
  }
  server_->new_task_queue = [threads = 2 * readers_.size()] { return new httplib::ThreadPool(threads); };
  server_->set_tcp_nodelay(true);
  server_->set_keep_alive_max_count(SIZE_MAX);
  server_->Post(kPath, [this](const httplib::Request& request, httplib::Response& response) {
    const std::optional<Inquiry> inquiry = load<Inquiry>(bytes_of(request.body));
    response.status = inquiry && inquiry->machine < readers_.size() ? 200 : 400;
    if (response.status == 200)
      response.set_content(std::string(text_of(save(answer(*inquiry)))), kContentType);
  });
}

Result<std::unique_ptr<Bulletin>> Bulletin::open(const RunLabel& run, const FleetKeys& keys, const Plan& plan,
                                                 const Layout& layout, Ipv4Address address, Part& own) {
  std::unique_ptr<Bulletin> bulletin(new Bulletin(run, plan, layout, own));
  bulletin->keys_ = keys;
  httplib::Server& server = *bulletin->server_;
  int listening = -1;
  server.set_socket_options([&listening](int socket) {
    const int on = 1;
    ::setsockopt(listening = socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  if (!server.bind_to_port(perch::to_string(address), kBulletinPort)) {
    return fail("cannot listen on {}:{}", address, kBulletinPort);
  }
  ::listen(listening, SOMAXCONN);  // the library's own backlog is five
  bulletin->listener_ = std::jthread([&server] { server.listen_after_bind(); });
  wait_for([&] { return server.is_running(); }, kAbsent, 1ms);
  return bulletin;
}

Bulletin::~Bulletin() { server_->stop(); }

void Bulletin::expect_only_peers() {
  const std::lock_guard lock(mutex_);
  for (Reader& reader : readers_) {
    if (!reader.plays_peers) reader.pulse.emplace();
  }
}

bool Bulletin::concerns(const Cue& cue, uint32_t machine) const {
  if (const auto* change = std::get_if<cue::ConfigChanged>(&cue)) {
    return machine_of_shard_[plan_.customer(change->customer).shard] == machine;
  }
  if (const auto* probed = std::get_if<cue::Probed>(&cue)) {
    return std::ranges::any_of(probed->customers, [&](CustomerIndex customer) {
      return machine_of_shard_[plan_.customer(customer).shard] == machine;
    });
  }
  if (const auto* drained = std::get_if<cue::Drained>(&cue)) {
    return machine < daemons_.size() && std::ranges::count(drained->nodes, daemons_[machine]) > 0;
  }
  return !std::holds_alternative<cue::Provisioned>(cue) || readers_[machine].plays_peers;
}

void Bulletin::give(const Cue& cue, Time at) {
  std::vector<std::pair<const Reader*, uint64_t>> awaited;
  // Peers that saw a change take effect before they had heard of it would blame Perch.
  const bool is_change = !std::holds_alternative<cue::Phase>(cue);
  std::unique_lock lock(mutex_);
  for (uint32_t machine = 0; machine < readers_.size(); ++machine) {
    Reader& reader = readers_[machine];
    if (!concerns(cue, machine)) continue;
    reader.cues.push_back({cue, at});
    reader.posted.notify_all();
    if (needs_confirming(cue) && ((is_change && reader.plays_peers) || at - reader.heard < kAbsent))
      awaited.emplace_back(&reader, reader.cues.size());
  }
  lock.unlock();
  own_.give(cue, at);
  lock.lock();
  confirmed_.wait_for(lock, kLongestPhase, [&] {
    return std::ranges::all_of(awaited, [](const auto& one) { return one.first->seen >= one.second; });
  });
}

Pulse Bulletin::pulse() {
  Pulse all = own_.pulse();
  const std::lock_guard lock(mutex_);
  for (const Reader& reader : readers_) {
    all.all_present &= reader.pulse.has_value();
    if (!reader.pulse) continue;
    all.peers.merge(reader.pulse->peers);
    all.troubles.insert(all.troubles.end(), reader.pulse->troubles.begin(), reader.pulse->troubles.end());
  }
  return all;
}

std::vector<Piece> Bulletin::hand_out(Bytes record) {
  std::unique_lock lock(mutex_);
  std::vector<Reader*> keepers;
  for (Reader& reader : readers_) {
    if (!reader.plays_peers && reader.seen == reader.cues.size()) keepers.push_back(&reader);
  }
  const size_t pairs = keepers.size() / 2;
  if (pairs == 0) return cut_into_pieces(run_.id, record, 1);

  // The two are far apart in the list, and so in different sites if there are several.
  const auto keepers_of = [&](const Piece& piece) {
    return std::array{keepers[piece.number], keepers[pairs + piece.number]};
  };
  const auto is_kept = [&](const Piece& piece) {
    return std::ranges::none_of(keepers_of(piece),
                                [](const Reader* keeper) { return keeper->piece.has_value(); });
  };
  std::vector<Piece> pieces = cut_into_pieces(run_.id, record, pairs);
  for (const Piece& piece : pieces) {
    for (Reader* keeper : keepers_of(piece)) {
      keeper->piece = piece;
      keeper->posted.notify_all();
    }
  }
  confirmed_.wait_for(lock, kLongestPhase, [&] { return std::ranges::all_of(pieces, is_kept); });
  std::erase_if(pieces, is_kept);
  return pieces;
}

News Bulletin::answer(const Inquiry& inquiry) {
  std::unique_lock lock(mutex_);
  Reader& reader = readers_[inquiry.machine];
  const size_t seen = std::min(inquiry.seen, reader.cues.size());
  if (inquiry.pulse) {
    reader.seen = seen;
    reader.pulse = inquiry.pulse;
    reader.heard = runtime::monotonic_now();
    if (inquiry.kept_piece) reader.piece.reset();
    confirmed_.notify_all();
    reader.posted.wait_for(lock,
                           reader.plays_peers && readers_.size() < kManyMachines ? kPeersWait : kDaemonWait,
                           [&] { return reader.cues.size() > seen || reader.piece; });
  }
  return {run_,
          runtime::monotonic_now(),
          {reader.cues.begin() + seen, reader.cues.end()},
          inquiry.pulse ? FleetKeys{} : keys_,
          reader.piece};
}

Subscription::Subscription(Ipv4Address operator_address)
    : client_(std::make_unique<httplib::Client>(perch::to_string(operator_address), kBulletinPort)) {
  client_->set_keep_alive(true);
  client_->set_tcp_nodelay(true);
  client_->set_connection_timeout(kAbsent);
  client_->set_read_timeout(kAbsent);
}

Subscription::~Subscription() = default;

std::optional<News> Subscription::inquire(const Inquiry& inquiry) {
  const httplib::Result result = client_->Post(kPath, std::string(text_of(save(inquiry))), kContentType);
  const Time now = runtime::monotonic_now();
  std::optional<News> news =
      result && result->status == 200 ? load<News>(bytes_of(result->body)) : std::nullopt;
  if (!news) return std::nullopt;
  for (TimedCue& timed : news->cues) timed.at = now - (news->now - timed.at);
  return news;
}

bool fits(const Cue& cue, const Plan& plan) {
  const std::vector<Step>& steps = plan.scenario().steps;
  const auto exists = [&](CustomerIndex customer) { return customer < plan.customers().size(); };
  return std::visit(
      [&]<class T>(const T& held) {
        if constexpr (requires { held.sides; }) {
          return held.step < steps.size() &&
                 held.sides.size() == selectors_of(steps[held.step].action).size();
        }
        if constexpr (requires { held.step; }) return held.step < steps.size();
        if constexpr (requires { held.customer; }) return exists(held.customer);
        if constexpr (requires { held.customers; }) return std::ranges::all_of(held.customers, exists);
        return true;
      },
      cue);
}

}  // namespace perch::lab
