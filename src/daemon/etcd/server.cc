#include "daemon/etcd/server.h"

#include "daemon/etcd/command.h"
#include "daemon/etcd/dial_screen.h"
#include "daemon/etcd/tls_proxy.h"
#include "runtime/tcp_socket.h"

namespace perch::daemon::etcd {

Result<Server> Server::start(const NodeConfig& config, const std::filesystem::path& program,
                             std::vector<std::string> flags) {
  Server server;
  Command member = etcd_command(config, program, std::move(flags));
  if (!config.insecure) {
    // etcd does not replace a socket that is left over. Whoever can open one needs no certificate.
    const std::filesystem::path folder = sockets_folder(config);
    std::error_code error;
    remove_all(folder, error);
    if (!error) create_directory(folder, error);
    if (!error) permissions(folder, std::filesystem::perms::owner_all, error);
    if (error) return fail("cannot make {}: {}", folder.string(), error.message());
    const auto screen = DialScreen::listen(config.address);
    if (!screen) return screen.error();
    // Go leaves the proxy out for loopback addresses, at which only this machine can answer.
    for (const char* variable : {"HTTPS_PROXY", "HTTP_PROXY"})
      member.environment->push_back(fmt::format("{}=http://{}", variable, screen->endpoint));
    auto proxy = Child::start(proxy_command(config, screen->socket));
    if (!proxy) return proxy.error();
    server.proxy = *std::move(proxy);
  }
  auto etcd = Child::start(member);
  if (!etcd) return etcd.error();
  server.etcd = *std::move(etcd);
  return server;
}

Result<> check_ports_are_free(const NodeConfig& config) {
  for (const uint16_t port : {config.etcd_peer_port, config.etcd_client_port}) {
    if (const auto free = runtime::listen_tcp({config.address, port}); !free) return free.error();
  }
  if (has_listening_member(config)) return fail("{} is in use", sockets_folder(config).string());
  return Ok{};
}

}  // namespace perch::daemon::etcd
