// Whatever a stranger sends to a node's port, as a datagram or on a stream, is never taken for a node's word.

#include "../credentials.h"
#include "../node/wiretap.h"
#include "base/check.h"
#include "node/fabric.h"
#include "security/tls.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  using security::TlsSession;
  static const auto credentials = test::credentials_for({"io", security::NodeRole::io, {1}});
  static const TlsSession::Context context = TlsSession::context_for(*credentials);

  node::Wiretap network;
  node::Fabric fabric({"io", Incarnation{1}, {{1}, 7400}}, 1400, network, credentials);
  PERCH_CHECK(!fabric.receive(network.time, {{{2}, 7400}, {data, size}}));

  TlsSession session(*context, TlsSession::Side::server, {2});
  (void)session.receive({data, size});
  PERCH_CHECK(session.peer() == nullptr);
  return 0;
}
