"""Class and satellite names that are markup, mathtext or formulas if they are not escaped."""

CLASS_NAMES = ("<b>Forest</b>", "$\\undefined$", "=1+1", "_森林 & {{ x }}")
SATELLITE_NAMES = ("</script><b>alpha", "=2+2", 'say "beta" <!--')
