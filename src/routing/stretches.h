#pragma once

// A first feed, a route refresh and a change of view are all one thing: a sweep that puts a new stretch in
// front of a peer's old ones and grows it until it is the only one. A sweep may start while another is half
// done.

#include "routing/peer.h"

namespace perch::routing {

// The view lets no route of the table through that is of this length or longer.
uint8_t length_limit(const ExportView& view, Family family);

void start_sweep(Outbound& out, Shared<ExportView> view, ByFamily<bool> resend);

// The view that the peer will have when all sweeps are done.
const Shared<ExportView>& latest_view(const Outbound& out);

// The first stretch now reaches to `end`, or to the end of all prefixes.
void advance_sweep(Outbound& out, const std::optional<Prefix>& end);

// Whether loaded state is such as the functions above could have made.
bool is_well_formed(const Outbound& out);

// The digests are not saved, as another build may compute them otherwise.
void finish_loading(Outbound& out);

}  // namespace perch::routing
