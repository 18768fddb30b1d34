#include "controller/site/probes.h"

namespace perch::controller {
namespace {

constexpr Duration kProbeInterval = 500ms;

}  // namespace

Probes::~Probes() {
  for (const auto& [incarnation, probe] : probes_) network_.close(probe.stream);
}

void Probes::tick() {
  const Time now = network_.now();
  std::erase_if(probes_, [&](const auto& entry) {
    if (now >= entry.second.until) network_.close(entry.second.stream);
    return now >= entry.second.until;
  });
  for (const auto& [name, node] : fleet_.nodes()) {
    const Process& process = node.process();
    if (node.up || fleet_.gone(process) || probes_.contains(process.incarnation)) continue;
    probes_[process.incarnation] = {network_.connect(process.endpoint), now + kProbeInterval};
  }
}

void Probes::on_closed(runtime::StreamId stream, runtime::CloseReason reason) {
  if (reason != runtime::CloseReason::refused) return;
  for (const auto& [incarnation, probe] : probes_) {
    if (probe.stream == stream) fleet_.note_refusal(incarnation);
  }
}

}  // namespace perch::controller
