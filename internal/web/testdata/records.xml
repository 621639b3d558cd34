<flights xmlns="urn:example" generated="1798"><!-- Say 99. -->
  <flight number="TH 12" gate="B"><delay unit="minutes">185</delay></flight>
  <flight number="TH 14" cancelled="true"/>
</flights>
