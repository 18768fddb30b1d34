#include "restart_watch.h"

#include "base/archive.h"
#include "ownership/signals.h"

namespace perch::sim {
namespace {

uint64_t restarts_of(const Machine& host) {
  constexpr std::string_view kLabel = "how=\"restarted\"} ";
  const std::string metrics = host.metrics();
  const size_t at = metrics.find(kLabel);
  return at == std::string::npos ? 0 : std::strtoull(metrics.c_str() + at + kLabel.size(), nullptr, 10);
}

}  // namespace

void RestartWatch::observe(const Machine& host, Bytes datagram) {
  bundles_.for_each_record(datagram, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
    if (record.header.kind != wire::RecordKind::signal) return;
    if (!std::holds_alternative<ownership::Serve>(load<ownership::Signal>(record.payload).value())) return;
    timeline_.at(timeline_.now(),
                 [this, &host, customer = record.header.customer, before = restarts_of(host)] {
                   if (restarts_of(host) > before) on_restart_(customer);
                 });
  });
}

}  // namespace perch::sim
