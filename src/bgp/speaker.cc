#include "bgp/speaker.h"

#include <nlohmann/json.hpp>

#include "bgp/speaker_state.h"

namespace perch::bgp {

Speaker::Speaker(routing::Table& table, std::shared_ptr<const config::Packed> config, uint64_t seed)
    : state_(std::make_unique<State>(table, std::move(config), seed)) {}

Speaker::~Speaker() = default;

void Speaker::on_segment(Time now, const Envelope& envelope, Bytes segment) {
  state_->on_segment(now, envelope, segment);
}

void Speaker::configure(Time now, std::shared_ptr<const config::Packed> config) {
  state_->configure(now, std::move(config));
}

void Speaker::on_bfd(Time now, const IpAddress& neighbour, bool up, bool by_packet) {
  state_->on_bfd(now, neighbour, up, by_packet);
}

void Speaker::on_resolved(Time /*now*/, Vni circuit, const IpAddress& remote) {
  state_->on_resolved({circuit, remote});
}

void Speaker::poll(Time now, SegmentSink& out) { state_->poll(now, out); }

Time Speaker::next_deadline() const { return state_->next_deadline(); }

uint32_t Speaker::work(Time now, uint32_t backbone_allowance, SegmentSink& out) {
  return state_->work(now, backbone_allowance, out);
}

bool Speaker::has_work(bool with_backbone_allowance) const {
  return state_->has_work(with_backbone_allowance);
}

void Speaker::drop_old_connections() { state_->drop_old_connections(); }

void Speaker::resume(Time now) { state_->resume(now); }

void Speaker::restart(Time now, std::optional<Duration> outage) { state_->restart(now, outage); }

void Speaker::shut_down(Time now) { state_->shut_down(now); }

uint32_t Speaker::resets() const { return state_->resets(); }

bool Speaker::has_taken_leave() const { return state_->has_taken_leave(); }

void Speaker::set_host_full(bool full) { state_->set_host_full(full); }

bool Speaker::is_host_full() const { return state_->is_host_full(); }

Summary Speaker::summary() const { return state_->summary(); }

Result<nlohmann::json> Speaker::query(Time now, std::string_view what,
                                      const nlohmann::json& /*arguments*/) const {
  if (what == "bmp") return state_->describe_monitor();
  if (what != "peers") return fail("BGP cannot show '{}'", what);
  return state_->describe_peers(now);
}

std::vector<Advertisement> Speaker::explain(const Prefix& prefix) const { return state_->explain(prefix); }

void Speaker::fields(Saver& archive) { state_->save(archive); }

void Speaker::fields(Loader& archive) { state_->load(archive); }

}  // namespace perch::bgp
