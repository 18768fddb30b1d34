#pragma once

// A program's manual page and bash completion, made from the options that it really has.

#include <string>

namespace CLI {
class App;
}

namespace perch::manual {

// Adds --help-man and --help-bash, which print them.
void add_options(CLI::App& app);

std::string manual_page(const CLI::App& app);
std::string bash_completion(const CLI::App& app);

}  // namespace perch::manual
