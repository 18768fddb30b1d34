#pragma once

// Which site a file of config is for, and whether the other sites can live with it.

#include "cli/commands.h"
#include "cli/configuring/config_file.h"

namespace perch::cli {

struct Delivery {
  ConfigFile file;
  Client client;
};

// Each file goes to the only site chosen, or the one that it names, or the one that has all its customers.
// Those for one site are joined. Throws a Failure if another site could be meant. See addressing.cc.
std::vector<Delivery> address(const Arguments& arguments, const std::vector<std::string>& paths);

// Against every site in the fleet file, chosen or not. They are asked only if a file brings a number of its
// own that its site does not have yet. Throws a Failure at any collision that is not there already.
// Returns what else must be stored for --share-targets; see extranets.h.
std::vector<Delivery> check_against_fleet(const Arguments& arguments, std::vector<Delivery>& deliveries);

// Makes the comparison for which `site` has asked in that `refusal`, or throws a Failure. Returns the value
// of `compared` for the next try. That is "false" if the try is only to renew the reservation, while a
// request to another site gives way.
std::string compare_public_prefixes(const Target& target, const std::string& site, const Json& refusal);

}  // namespace perch::cli
