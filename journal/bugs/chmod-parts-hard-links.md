# `chmod` parts hard links

Found in the work on layers. overlayfs copies one name of a linked file at `chmod`, `touch`, `mv` or `ln`, so later writes don't show under the others. Refusing those calls would stop `chmod -R` and `pip uninstall`.

Open.
