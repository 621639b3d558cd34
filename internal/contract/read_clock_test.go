package contract

import (
	"testing"
	"time"
)

func TestWhichClockTimesAPageShows(t *testing.T) {
	for _, c := range []struct {
		page         string
		hour, minute int
		shows        bool
	}{
		{"It began at 2025-01-04T06:00:00Z.", 6, 0, true}, {"shut at 18:30 on Monday", 18, 30, true}, {"at 6.30pm", 18, 30, true},
		{"at 6 p.m.", 18, 0, true}, {"at 12 am", 0, 0, true}, {"at noon", 12, 0, true}, {"from midnight", 0, 0, true},
		{"at 0600 UTC", 6, 0, true}, {"à 18 h 30", 18, 30, true}, {"um 18 Uhr", 18, 0, true}, {"18時に", 18, 0, true},
		{"at 6.30 in the evening", 18, 30, true},
		{"on Tuesday morning, for 9 hours", 9, 0, false}, {"on Tuesday afternoon", 12, 0, false}, {"at 6 am", 18, 0, false},
		{"at 18:30", 18, 0, false}, {"on 12 January 2027", 12, 0, false},
		{"on 4 January 2025", 20, 25, false}, {"it cost $5,000", 0, 0, false}, {"600 lorries", 6, 0, false}, {"at 1830 hrs", 18, 30, true},
	} {
		if showsClock(c.page, c.hour, c.minute) != c.shows {
			t.Errorf("%+v", c)
		}
	}
}

func TestAnHourIsKnownAsTheWorldWritesIt(t *testing.T) {
	for clock, spellings := range map[string][]string{
		"18:30": {
			"18:30EDT", "6:30pmET", "1830EDT", "1830Z", "18:30h", "6:30\u202fPM", "6:30 p. m.", "um 18:30 am Montag", "um 18 Uhr 30", "18u30", "18h30min",
			"à 18 heures 30", "à six heures et demie", "alle 18,30", "a las 6 y media", "kl. 18.30", "в 18-30", "в 18 часов 30 минут", "lúc 18 giờ 30", "18g30",
			"下午6点30分", "下午6点半", "下午六点三十分", "１８時３０分", "１８：３０", "午後6時半", "十八時三十分", "오후 6시 30분", "오후 6시 반", "오후 여섯 시 30분",
			"الساعة ١٨:٣٠", "ساعت ۱۸:۳۰", "शाम ६:३० बजे", "๑๘.๓๐ น.", "six-thirty", "half past six", "half past 6",
		},
		"18:00": {
			"a las 18 horas", "a las seis de la tarde", "às 18h", "às 18 horas", "à 18 heures", "alle ore 18", "kl 18", "klo 18", "o godz. 18", "v 18 hodin", "saat 18'de",
			"pukul 18", "в 18 часов", "в шесть вечера", "о 18 годині", "18 órakor", "om zes uur", "בשעה 18", "शाम 6 बजे", "6 μ.μ.", "晚上6點", "오후 6시에", "18時ごろ",
			"six o’clock", "six p.m.", "at 6 in the evening", "at 18 hours",
		},
		"18:05": {"18時5分", "下午6点05分", "六点零五分"},
		"18:45": {"a quarter to seven", "six forty-five"},
		"12:45": {"a quarter to one"},
		"13:00": {"午後一時", "下午1点"},
		"12:00": {"à midi", "al mediodía", "正午", "в полдень", "12 noon"},
		"00:00": {"à minuit", "um Mitternacht", "a medianoche", "at 24:00", "12 midnight"},
		"00:30": {"12.30am", "凌晨12点30分"},
	} {
		at, _ := time.Parse("15:04", clock)
		for _, spelling := range spellings {
			if !showsClock("It shut on 30 June, "+spelling+" (local).", at.Hour(), at.Minute()) {
				t.Errorf("%q does not show %s", spelling, clock)
			}
		}
	}
	for clock, others := range map[string][]string{
		"18:00": {"durante 18 horas", "pendant 18 heures", "18時間", "18小时", "18시간", "на 18 часов", "at 18 ports", "six hours", "18 homes", "6 amendments", "下午6点30分", "half past six"},
		"18:30": {"18,30 euros", "18-30 people", "12:18:30", "in 1830", "6:30amET", "118:30"},
		"13:00": {"一時閉鎖", "one of them"},
		"12:00": {"the afternoon", "midnight"},
	} {
		at, _ := time.Parse("15:04", clock)
		for _, other := range others {
			if showsClock(other, at.Hour(), at.Minute()) {
				t.Errorf("%q shows %s", other, clock)
			}
		}
	}
}

func TestMidnightIsAMomentOnlyBesideItsDay(t *testing.T) {
	for page, want := range map[string]bool{
		"It began at 2025-01-04T00:00:00Z.":                 true,
		"It shut at 00:00 on 4 January.":                    true,
		"It shut on January 4. Ferries resume at midnight.": false,
		"Listen 0:00\nIt shut on 4 January.":                false,
	} {
		if showsMoment(page, time.Date(2025, time.January, 4, 0, 0, 0, 0, time.UTC)) != want {
			t.Errorf("%q: want %v", page, want)
		}
	}
}
