#include "net/net.h"

#include "config/validate.h"

namespace perch::test {
namespace {

template <class T>
T value_of(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

void check_valid(const config::Router& config) {
  auto problem = config.border() ? config::validate(config) : config::validate(config.site);
  if (!problem && !config.border()) problem = config::validate(config.customer);
  if (problem) throw std::runtime_error(to_string(*problem));
}

}  // namespace

Router::Router(Time now, config::Router config) : config_(std::move(config)) {
  check_valid(config_);
  owner_ = std::make_unique<sandbox::Sandbox>(now, config_, raw(config_.id));
  owner_->restart(now, std::nullopt, out());
}

void Router::configure(Time now, const std::function<void(config::Customer&)>& edit) {
  edit(config_.customer);
  check_valid(config_);
  config_.revision = Revision{raw(config_.revision) + 1};
  owner_->configure(now + skew_, config_, out());
}

void Router::configure_site(Time now, const std::function<void(config::Site&)>& edit) {
  edit(config_.site);
  configure(now, [](config::Customer& /*unchanged*/) {});
}

bool Router::takes(const Sent& frame) const {
  const wire::EthernetFrame ethernet = frame.ethernet();
  const MacAddress own = *config_.customer.identity.mac;
  if (!owner_ || ethernet.source == own) return false;
  if (ethernet.destination != own && !ethernet.destination.is_multicast()) return false;
  const Vni vni = frame.port.vni;
  return vni == config_.site.core.vni ||
         std::ranges::count(config_.customer.circuits, vni, &config::Circuit::vni) != 0;
}

std::vector<Sent> Router::run_round(Time now) {
  if (!owner_) return {};
  if (owner_->has_work(backbone_allowance != 0)) owner_->work(now + skew_, backbone_allowance, out());
  if (owner_->next_deadline() <= now + skew_) owner_->poll(now + skew_, out());
  if (owner_->has_journal()) ship_journal(now, false);
  if (copy_) copy_chunk(now);
  return sent_.take();
}

void Router::ship_journal(Time now, bool with_counters) {
  Buffer batch = owner_->take_journal(now + skew_, with_counters);
  if (divert_journal) {
    divert_journal(std::move(batch));
  } else if (shadow_) {
    value_of(shadow_->replay(now + shadow_skew(), batch));
  } else if (copy_ && copy_->sender->has_snapshot()) {
    copy_->batches.push_back(std::move(batch));
  }
}

void Router::start_shadow(size_t chunk_bytes) {
  shadow_.reset();
  copy_ = std::make_unique<Copy>();
  copy_->sender = owner_->start_copy();
  copy_->chunk_bytes = chunk_bytes;
}

void Router::copy_chunk(Time now) {
  const auto chunk = copy_->sender->next(now + skew_, copy_->chunk_bytes);
  shadow_ = value_of(copy_->receiver.add(now + shadow_skew(), chunk.bytes));
  PERCH_CHECK(chunk.last == has_shadow());
  if (!chunk.last) return;
  for (const Buffer& batch : copy_->batches) value_of(shadow_->replay(now + shadow_skew(), batch));
  copy_.reset();
}

void Router::promote() {
  PERCH_CHECK(has_shadow());
  owner_ = std::move(shadow_);
  skew_ = shadow_skew();
}

void Router::hand_over(Time now) {
  ship_journal(now, true);
  while (!owner_->dismantle()) continue;
  promote();
}

void Router::resume_shadow(Time now) {
  promote();
  owner_->resume(now + skew_, 0s, out());
}

void Router::restart_shadow(Time now, Duration outage, const std::optional<bgp::ToldPeers>& told) {
  promote();
  owner_->restart(now + skew_, outage, out(), told);
}

void Router::start_replacement(Time now, Duration outage, const std::optional<bgp::ToldPeers>& told) {
  shadow_ = std::make_unique<sandbox::Sandbox>(now + shadow_skew(), config_, mix(raw(config_.id)));
  restart_shadow(now, outage, told);
}

nlohmann::json Router::show(Time now, std::string_view what, const nlohmann::json& arguments) const {
  return value_of(owner_->query(now + skew_, what, arguments));
}

Router& Net::add(config::Router config) { return routers.emplace_back(now, std::move(config)); }

void Net::run_round() {
  now += kRound;
  while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
    Sent frame = std::move(in_flight_.extract(in_flight_.begin()).mapped());
    frame.port.via = ip("198.51.100.1").v4();
    for (Router& router : routers) {
      if (router.takes(frame)) router.on_frame(now, frame);
    }
  }
  for (Router& router : routers) {
    for (Sent& frame : router.run_round(now)) {
      if (tap) tap(frame);
      if (random.chance(loss) || (drops && drops(frame))) continue;
      in_flight_.emplace(now + kRound * (1 + random.below(jitter_rounds + 1)), std::move(frame));
    }
  }
}

void Net::run_for(Duration duration) {
  for (const Time end = now + duration; now < end;) run_round();
}

bool Net::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Time end = now + limit; now < end && !done();) run_round();
  return done();
}

}  // namespace perch::test
