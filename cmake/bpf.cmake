find_program(BPF_COMPILER clang++ REQUIRED)

# perch_bpf_object(VARIABLE SOURCE [LIBRARIES...])
#
# Compiles NAME.bpf.cc for the kernel, with the headers of those libraries, and sets VARIABLE to the object's path.
function(perch_bpf_object variable source)
  get_filename_component(name ${source} NAME_WLE)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.o)
  list(TRANSFORM ARGN PREPEND -I${CMAKE_BINARY_DIR}/include/ OUTPUT_VARIABLE includes)
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -std=c++20 -O2 -g -Wall -Wextra -Werror -ffreestanding -nostdinc++
            -fstandalone-debug -fno-exceptions -fno-rtti -fno-strict-aliasing -fno-jump-tables
            -fdebug-prefix-map=${CMAKE_SOURCE_DIR}=.
            -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} ${includes} -MD -MF ${object}.d
            -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${object}
    DEPENDS ${source}
    DEPFILE ${object}.d)
  set(${variable} ${object} PARENT_SCOPE)
endfunction()

# perch_embed_bpf(TARGET SOURCE [LIBRARIES...])
#
# Builds that object into TARGET, as the result of `Bytes perch::ebpf::NAME_object()`.
function(perch_embed_bpf target source)
  perch_bpf_object(object ${source} ${ARGN})
  get_filename_component(name ${source} NAME_WE)
  set(embedded ${CMAKE_CURRENT_BINARY_DIR}/${name}_object.cc)
  set(script ${CMAKE_SOURCE_DIR}/cmake/embed_bpf.cmake)
  add_custom_command(
    OUTPUT ${embedded}
    COMMAND ${CMAKE_COMMAND} -DNAME=${name} -DOBJECT=${object} -DOUTPUT=${embedded} -P ${script}
    DEPENDS ${object} ${script})
  target_sources(${target} PRIVATE ${embedded})
endfunction()
