#pragma once

// node.yaml. docs/perchd.md describes the keys.

#include <filesystem>
#include <string>
#include <vector>

#include <spdlog/common.h>

#include "base/format.h"
#include "base/result.h"
#include "controller/controller.h"
#include "offload/hook.h"
#include "security/credentials.h"

namespace perch::daemon {

using Role = security::NodeRole;

struct EtcdTls {  // in PEM
  std::string authority;
  std::string certificate;
  std::string key;
  std::shared_ptr<const security::Credentials> site;  // if the members are those of its controllers
};

struct EtcdCluster {
  std::vector<std::string> endpoints;  // HOST:PORT
  std::optional<EtcdTls> tls;
  std::string prefix;      // of every key
  std::string own_member;  // the endpoint on this machine, if any

  // Where `tls` comes from, if the operator runs the cluster. From the folder of node.yaml.
  std::filesystem::path ca_file;
  std::filesystem::path cert_file;
  std::filesystem::path key_file;
};

struct NodeConfig {
  std::string name;
  std::string rack;
  Ipv4Address address;
  std::vector<controller::Peer> controllers;

  uint16_t port = 7400;
  uint16_t vxlan_port = 4789;
  uint16_t api_port = 7480;
  uint16_t metrics_port = 7481;
  uint16_t etcd_client_port = 7479;
  uint16_t etcd_peer_port = 7478;

  uint32_t oldest_format = 1;
  uint32_t newest_format = raw(kFormats.newest);
  uint32_t bundle_bytes = 8900;
  uint32_t linger_us = 300;
  uint32_t memory_mb = 0;  // zero is its share of the machine's
  // Keeps copies from filling a link that others share. Off (zero), as they pace themselves, and a limit
  // lengthens drains. Set it if they disturb other traffic. See journal/a-faster-drain.md.
  uint32_t copy_mb_per_s = 0;
  std::optional<offload::Hook> fast_path;  // nothing is the fastest that suits
  uint32_t fast_path_mb = 0;               // zero follows the machine's memory
  // Lets placement and drains keep room for the loss of a rack. Off (zero), as Perch cannot measure it. Set
  // it once you have. See journal/planning-for-the-failure.md.
  uint32_t capacity_pps = 0;
  uint32_t drain_timeout_s = 240;
  std::filesystem::path data_dir = "/var/lib/perch";
  // Lets the leader fence a dead machine itself, where its customers would wait for `perch fence`. Off, as
  // only the operator can ask a machine's power, and a false `off` can give two owners. Set it wherever
  // machines have a BMC. The time saved was not measured; see journal/bugs/gate-and-host-lost.md.
  std::string power_status_command;
  // The operator's own, in place of a member on each controller: controllers then need no disk, and one is
  // enough to lead. Off, as Perch can guard against old and empty disks only in members that it runs
  // (journal/etcd-membership.md). Set it if you already look after an etcd. The gain was not measured.
  std::optional<EtcdCluster> etcd;
  std::vector<Ipv4Address> replaces;  // the addresses of machines that had this controller's name before

  // No TLS, seals or tokens, so no keys to make. It saves 26 ns a packet in full bundles, which did not stand
  // out from the noise in a running site (journal/sealing-bundles.md). Off, as anyone who reaches a node can
  // then forge frames and change config. Turn it on only in a lab.
  bool insecure = false;
  std::filesystem::path key_file = "node.pem";  // these three from the folder of node.yaml
  std::filesystem::path ca_file = "ca.pem";
  std::filesystem::path revoked_file = "revoked.pem";  // need not exist
  std::string admin_token_sha256;  // of the first token; without one, a new site mints its own
  std::shared_ptr<const security::Credentials> credentials;  // what is in the three; null if insecure

  // Not keys: where it came from, and whom a solo is for.
  std::filesystem::path file;
  CustomerId solo_for{};
  uint16_t solo_port = 0;

  spdlog::level::level_enum log_level = spdlog::level::info;
};

// An error reads "FILE:LINE: KEY: what is wrong".
Result<NodeConfig> parse_node_config(const std::string& text, std::string_view file, Role role);

// Loads the credentials too, and checks that they are this node's.
Result<NodeConfig> read_node_config(const std::filesystem::path& file, Role role);

// A file may outlive the formats that it names. Those count as the oldest that this release speaks.
Formats spoken_formats(const NodeConfig& config);

}  // namespace perch::daemon
