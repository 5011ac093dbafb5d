# A satellite did not find a module that another had just stored

Satellites that import an unknown module each try to store it. The import hook first asked whether the
file was stored, and later whether it had a link. If another satellite stored it between the two questions, the hook took it
for an absent file of a declared directory, and the run ended with `ModuleNotFoundError`. One loaded run of
the suite showed this, and nine repetitions did not. The hook now asks again before it hides a module.
