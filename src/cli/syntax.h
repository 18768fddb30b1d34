#pragma once

namespace perch::cli {

// Does what the command line says. False if that made no sense, which has then been explained. Throws a
// Failure.
bool run_command(int argc, char** argv);

}  // namespace perch::cli
