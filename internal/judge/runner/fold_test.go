package runner

import "testing"

func TestAQuoteKeepsWhatAFigureSays(t *testing.T) {
	for _, c := range []struct {
		page, quote string
		isThere     bool
	}{
		{"für 5,3 Stunden", "für 53 Stunden", false},
		{"für 5,3 Stunden", "3 Stunden", false},
		{"لمدة ٥٫٣ ساعة", "لمدة ٥٣ ساعة", false},
		{"لمدة ٥٣ ساعة", "٣ ساعة", false},
		{"閉鎖５．３時間", "閉鎖53時間", false},
		{"for .5 hours", "for 5 hours", false},
		{"for .5 hours", "5 hours", false},
		{"for ½ hour", "for 12 hour", false},
		{"for ²53 hours", "for 253 hours", false},
		{"for < 53 hours", "for > 53 hours", false},
		{"for < 53 hours", "for 53 hours", false},
		{"for <= 53 hours", "for < 53 hours", false},
		{"High:-12 today", "High: 12 today", false},
		{"High: -12 today", "12 today", false},
		{"Tarn,-12,5", "Tarn,12,5", false},
		{"a change of -$12", "a change of $12", false},
		{"気温は-12度", "気温は12度", false},
		{"Tarn | ✗ | 53", "Tarn | ✓ | 53", false},
		{"Tarn | ✓ | 53", "✔", false},
		{"für 5,3 Stunden", "fur 5.3 stunden", true},
		{"cost 1,00,000 rupees", "cost 100000 rupees", true},
		{"cost 1,250,000.50 euros", "cost 1250000.50 euros", true},
		{"閉鎖５３時間", "閉鎖53時間", true},
		{"for ½ hour", "for 1/2 hour", true},
		{"over 53 m² of it", "over 53 m2 of it", true},
		{"for ≥ 53 hours", "for >=53 hours", true},
		{"for 10–12 hours", "for 10 - 12 hours", true},
		{"for 10–12 hours", "12 hours", true},
		{"It shut.53 ships wait", "It shut. 53 ships wait", true},
		{"Tarn | ✓ | 53", "Tarn ✔ 53", true},
		{"06:00，53小时后", "53小时后", true},
		{"06:00，120小时后", "120小时后", true},
		{"共1，200小时", "200小时", false},
		{"共5，3小时", "共53小时", false},
		{"5日-7日关闭", "7日关闭", true},
		{"5日-2月7日关闭", "2月7日关闭", true},
		{"5日-7度", "7度", false},
		{"Update ✅ Tarn shut", "Update Tarn shut", true},
		{"Update ❌ Tarn shut", "Update Tarn shut", false},
		{"Update Tarn shut", "Update ✅ Tarn shut", false},
		{"from 12 -> 53 hours", "from 12 → 53 hours", true},
		{"from 12 → 53 hours", "from 12 -> 53 hours", true},
	} {
		if got := passage(c.page, []string{c.quote}); (got != "") != c.isThere {
			t.Errorf("%q on %q finds %q", c.quote, c.page, got)
		}
	}
}
